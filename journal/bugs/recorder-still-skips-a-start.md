# A recording still lacked the start of a third battle, in two ways

- **Found by** a model-made test of [an earlier fix](recorder-skips-a-start.md).
- **Showed:** the recorder was paused for 8 s, in which a short battle ended. The file lacked up to 5 s of the next one, and no gap was named.

## A late answer: fixed

- **Cause:** the pause began between the request for the short battle's newest segment and the reading of the answer. So its old cuts passed for fresh.
- **Fix:** the earliest time of the last cut goes by when that request was made.
- **Test:** `tests/bugs/operator/recorder-reads-a-late-answer.py`.
- **Cost:** if the next stage's clock is ahead, the file can have more of its lobby, by as long as that request took.

## A slow stage: named

- **Cause:** the short battle was already over when the recorder came to it, so its own clock cannot tell when that ended. The stages' clocks then decide alone.
- **Not built:** stepping back to the earliest possible end. With right clocks too, that would put pictures of the lobby into the file that its audience never saw.
- **Fix:** the command names the segments from that earliest time on as left out, since it cannot know whether they were shown.
- **Test:** `tests/bugs/operator/recorder-skips-a-slow-stages-start.py`.
