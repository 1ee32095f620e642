# An encoder's steady delay airs that much of a break

**Open, with a proof.**

- **Found by** a model-made reading of ingest's promises.
- **Shows:** an encoder with a delay of 20 s puts the 20 s before a battle on air. One whose sound and clock rest together for 20 s goes on air that much later in each battle, until it dials again.
- **Cause:** a node knows only the timestamps and when they arrive. A delayed encoder sends the same bytes at the same times as a camera that was started later. A rest of both tracks looks just like a lag that arises and stays.
- **Tried:** [Playout](../playout.md) once took a steady lag for a rested clock. That aired all 4 s of a 4 s lag, so both now count as a lag, which is late but private.
- **After a muting or blanking** the node allows for [1 s of such a delay](../lifted-bars.md), which covers an encoder's usual look-ahead. Any longer allowance would cost every other host as much of her first words.
- **No answer dates the media.** RTMP's pings and SRT's acknowledgements are answered behind the delay, by the connection. A sender's wall clock in the stream would need a right clock, and RTMP and SRT require none.
- **Tests:** `ArrivalsTest.ADelayThatEveryPacketHasHadKeepsItsAge` and `ArrivalsTest.AClockThatRestsTogetherWithTheSoundMakesNoPacketOld` are expected to fail.
