# With no fault, an HLS voter's screen could be behind the grace

- **Found by** a model-made test of the core under faults.
- **Showed:** with segments of 700 ms and a cache, Chromium was 5.9 s behind, and a tap at 0:01 was `closed`.
- **Cause:** a player starts three bundles from the end, and a bundle could last nearly 1.5 s.
- **Fix:** in battles from format 12 on, a bundle lasts a second at most.
- **Test:** front: `HlsBundleLength.KeepsAPlayerWithinTheGraceFromFormat12On`.
