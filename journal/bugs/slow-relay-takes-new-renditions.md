# A slow relay took new renditions as soon as it had handed some on

- **Found by** the simulator, once other fixes had reshuffled it.
- **Showed:** `Capacity.ASlowRelayHandsOnRenditions` ended with the relay short of CPU. It had passed by luck: 14 of 48 reshuffles failed before those fixes too.
- **Cause:** the relay's subscriptions fell to 30, and 5 s later were at 42 again. Only mixers declined new renditions after a shortage.
- **Fix:** a relay that has just been short declines a new rendition for a subscriber that has another upstream. It then passed 48 of 48.
- **Test:** that one, unchanged.
- **Cost:** such a subscriber stays with its other upstream.

A wrong guess was that a dip between two segments ended the shortage too soon. Offering renditions for longer still failed 8 of 48.
