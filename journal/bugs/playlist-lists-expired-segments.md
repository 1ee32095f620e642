# After a stage's stall, a playlist named segments that were gone

- **Found by** a model-made test of real video under faults.
- **Showed:** after a stall of 14 s, 17 of 29 listed segments were answered 410.
- **Cause:** chunks expire by their age and cuts by their count. The stage told only of chunks whose search had failed, and forgot those when a member came back.
- **Fix:** a cut counts as kept only if it is within the window by its age, and its chunks are in hand or being sought.
- **Test:** `Hls.AfterALongStallNoListNamesWhatHasExpired`.
- **Cost:** the stage looks up the window's chunks for each cut of an H.264 battle that it sends, which was not measured. A new leader that lacks older chunks shortens the playlists.
