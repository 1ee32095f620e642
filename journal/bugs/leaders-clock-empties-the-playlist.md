# A step of the stage's wall clock emptied every playlist

- **Found by** a model-made test of the fix for [expired segments](playlist-lists-expired-segments.md).
- **Showed:** a leader whose clock was 30 s behind was stopped, and the playlist fell from 29 segments to 3.
- **Cause:** that fix took a cut's age from wall times, while chunks expire by the steady clock.
- **Fix:** the age goes by the steady times of the newest 16 cuts. Each earlier cut counts as a period older than the next.
- **Test:** `Hls.AStepOfTheStagesWallClockShortensNoPlaylist`.
- **Cost:** a stall more than 16 cuts back is not counted, so a cut from before it counts as kept until its chunks have expired.
