# A distant host sent her worst picture for good

- **Found by** a model-made test of the pages.
- **Showed:** 380x214 at 150 kbit/s on an unlimited uplink, with a round trip of 300 ms and 250 ms segments.
- **Cause:** any unanswered chunk counted as a slow uplink.
- **Fix:** chunks that the connection's quickest answer explains do not count, neither for the bitrate nor for dropping. `duelcast host` follows the same rule.
- **Test:** `tests/bugs/pages/far-host-sends-least.mjs` and `tests/bugs/clients/far-host-loses-bitrate.mjs`. The command's first rule, two unanswered chunks, had the same fault from two segments on.
- **Cost:** none.
