# An idle ingest node kept a dead node's hosts out for up to 38 s

- **Found by** a model-made test of the clients.
- **Showed:** of ten hosts on two cores, four were back after 2.6 s and the last after 38.
- **Cause:** a newcomer is charged as transcoded, and that wore off over 10 s though she passed through after 2.
- **Fix:** the charge falls at her first chunk that passes. The last was then back after 9 s. **That is still over the 3 s of the manual.** Letting them all in would overload a node whose newcomers must be transcoded, and the door cannot know which.
- **Test:** stage: `TranscodedShare.*`, for the charge only.
