# A host that takes the advice on timing is held more often on some uplinks (open)

- **Found by** a model, when a new format reshuffled the simulator.
- **Showed:** `InStep.AHostWithJitterIsHeldNoMoreOften` failed by 49 holds against 48, on the uplink that delays one chunk of thirty by 220 ms.
- **Cause:** the advice leaves 125 ms of room until a delay has shown that more is needed. A host that ignores it often has more by chance.
- **Fix:** none. More room would delay every host.
- **Test:** stage: `InStep.AHostWithRareLongDelaysIsHeldNoMoreOften`, which is expected to fail.
- **Cost:** none.

The first guess was noise, since 10 of 12 reshuffles passed. But those all had the same 20 uplinks. With 160, the counts were 464 and 395.

No advice avoids the first hold and keeps its gain. A steady host must wait under 200 ms after 30 chunks, and over a third of these uplinks have shown no long delay by then.
The 69 further holds among 160 hosts fit that. This was worked out on paper, and no other advice was run.
