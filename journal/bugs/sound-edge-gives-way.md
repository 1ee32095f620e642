# The only sound edge went quiet for two that stuttered

- **Found by** a model-made test of [the fix for lossy machines](lossy-machine-keeps-its-work.md). It was never released.
- **Showed:** two of three edges ran for 0.3 s in each second. The third answered 503 on `/readyz`, and when the two hung their viewers were dark for 10 s.
- **Cause:** a node does not count its own stall as its peers' silence. So the sick edges said that their links held, and the sound one saw most of its own fail.
- **Fix:** a node that has stalled in the last 10 s does not say that its links hold.
- **Test:** `tests/bugs/record/sound-edge-gives-way.mjs`.
- **Cost:** a lossy edge keeps its viewers while all edges near it stall too.

**Still open in part.** On a busy machine the case later failed twice in the same way, with the sound edge unready for about 7 s. That is not traced, and the case is marked as a known bug.
