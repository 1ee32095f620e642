# Segments had other bytes after an upgrade from 0.3.0

- **Found by** model-made tests of the picture's way and of the operator's tools.
- **Showed:** H.264 pictures of cuts that need no chunk, bridges of a battle whose leader was removed, and all segments of a `capped` result.
- **Cause:** 0.4.0 changed the drawing under `codec_version` 3, and gave replayed cuts of earlier formats its new flags and the set of removed hosts.
- **Fix:** a cut from an entry or a snapshot before format 4 has neither, and its H.264 picture is refused as if its chunks were gone. Bridges still cover it. The old drawing was not brought back, as it would serve 15 s after one upgrade.
- **Test:** `Format1.CutsFromBeforeFormat4KeepTheirBytesOrHaveNoPicture`. `ThinRungs.BattlesOfVersion3KeepTheirBytes` pins the bytes of 0.4.0. In one real upgrade from 0.3.0, such a bridge kept its bytes and the picture was answered 410.
- **Cost:** one byte for each kept cut in format 5. What 0.4.0 has already served or put in its snapshots cannot be told from its own cuts.

## Damaged chunks on two processors

This suspicion did not hold for mixers. Of 90,000 chunks with one or two flipped bits (baseline, CAVLC with weighted prediction, and CABAC), 19,497 still decoded.
None differed between AVX2, AVX, SSE4, SSSE3 and SSE2, which were forced on one processor. 203 differed in plain C, and a mixer that decodes so declines H.264 at its start. Sound was not tried on a second processor.
