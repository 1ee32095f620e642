# A slow edge refused taps while others had room

- **Found by** a model-made load scenario, in which one edge gets half the CPU that it needs.
- **Showed:** 13 of 483 taps that the fault hit were refused. The limit is 1%.
- **Cause:** two.
  - The edge read taps up to a second late, and refused them at once, since its answer would be as late again. It kept their viewers until then, even those whom it was handing on.
  - An edge with under 250 runs stopped measuring its load. So one that had shed down to that stayed overloaded.
- **Fix:** an edge that is behind hands a viewer on with its open tap, while a move still fits and others have room. It measures its load until it is relieved.
- **Test:** `ASlowEdge.LetsAnotherServeTheTapsThatItIsTooLateFor` and `ASlowEdge.GoesOnSheddingUntilItCanCarryTheRest`.
- **Cost:** in a storm of switches, a slow edge can hand on most of its viewers at once. A bound by the others' room was tried first, and left 1 to 30 of 100 taps refused at 500 ms.

## Tried and left out

These are bridges in four reshuffles of a finale, in which one of four edges has 400 viewers and 70% or 50% of the CPU that it needs.

| Rule | 500 ms, 70% | 250 ms, 50% |
|---|---|---|
| None | 8 to 2,196 | About 5,600 |
| **It goes on measuring** | 50 to 846 | 2,748 to 3,520 |
| Also, the others' room counts by its audience before the shortage | 0 to 656 | 637 to 1,011 |
| Also, each viewer who is 0.75 s behind is handed on | 0 | 0 |

The last two rows shed far more than is needed: an edge that could carry 420 of 600 viewers kept 130, or none. Later thresholds, of 0.9 and 1.05 s, brought bridges back and still shed too many.
So a slow edge still loses pictures.
