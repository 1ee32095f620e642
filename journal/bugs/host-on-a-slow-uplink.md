# `duelcast host` lost most of its chunks on a slow uplink

- **Found by** a model-made test of a suspicion about lossy uplinks. Random loss of 5, 10 and 20% on loopback cost 0, 0 and 5 of 61 chunks, and no connection. Loss on a long round trip was not tried.
- **Showed:** behind a limit of 1 Mbit/s, 12 of 30 chunks were taken, and nothing was said. At 400 kbit/s the host kept leaving `feeding`.
- **Cause:** it always encoded for the top rung, and dropped chunks while three were unanswered.
- **Fix:** it lowers its bitrate [as the page does](far-host-sends-least.md).
- **Test:** `tests/bugs/clients/host-on-a-slow-uplink.mjs`.
- **Cost:** after a stall of the stage, the picture is coarser for some seconds.
