# A lobby started though it was already `lost`

- **Found by** a model-made test of the core, on real processes.
- **Showed:** after its tally was founded anew, `start` answered 200, the first gift was `expired`, and the final was `lost`.
- **Cause:** only the final looked at whether a battle was lost.
- **Fix:** a lobby that is lost closes at its next cut or call, so `start` is a `conflict`. Its event is `lobby_closed`, as is that of a lobby which has lasted 24 hours and had none.
- **Tests:** `OldFiles.ALobbyWhoseTallyWasFoundedAnewCannotStart`. Each was later seen to fail with the fix taken out.
- **Cost:** the platform must create another battle. New lanes would save that, but edges keep routes to the old ones. It applies from format 10.
