# A recording lacked the start of a battle, and did not say so

- **Found by** a model-made test of the clients.
- **Showed:** one battle ended in an outage of 11 s, and so did the short one after it. The file lacked the first 9 s of the third, which could still be had. No gap was named, and the command exited 0.
- **Cause:** [an earlier fix](recorder-goes-by-two-clocks.md) bounds the step back into a next battle by the recorder's own clock. It took the short battle's last cut for fresh, though that was 9 s old when it arrived.
- **Fix:** the recorder keeps the earliest and the latest time at which the last cut can have been made. A battle that was already over does not move the earliest.
- **Test:** `tests/bugs/operator/recorder-skips-a-start.py`. Without the fix, the file had 7 s of 11.
- **Cost:** none. Of a battle that was already over, the file can have more of the lobby than the audience saw, as before. Taking less would lose pictures if that stage's clock is behind.
