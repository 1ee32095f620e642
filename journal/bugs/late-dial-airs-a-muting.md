# An encoder that dialled with a backlog aired a blanking or her break

- **Found by** a model-made test of the clients, and again by a model-made test of the first fixes.
- **Showed:** 2.6 to 4.7 s of it, with an uplink of 1.5 times her bitrate.
- **Cause:** the connection's first packet counted as prompt.
- **Fix:** her chunks are undated until packets come at the pace of their timestamps. No feed begins with one, and none ends a bar. See [A bar belongs to the device](../bars-outlast-battles.md).
- **Test:** ingest: `Pace.*`. stage: `Bars/Lifting.AirsNothingOfAnEncoderThatIsStillCatchingUp`, and the one after it.

The first fix held her only in a battle that knew of a bar, and counted only packets that beat all earlier ones. So the rematch still aired the backlog, and a second stall of 1 s ended the hold.
