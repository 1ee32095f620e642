# A new edge did not report who had moved to it, and the close was forced

- **Found by** model-made tests of the core and of recent fixes.
- **Showed:** results were `forced`, 69 s after zero, with every vote counted. In one story 60 viewers moved from a dead edge into a crowd of 900, and at zero nine in ten left. In the other, six renewed their tokens as they moved, each with a vote open.
- **Cause:** in a large crowd most movers are outside the sample, and their goodbyes were dropped. When the crowd shrank, the sample reached their ranks and missed them. And a vote that came ahead of the Join took the seat, after which the resume went unnoticed.
- **Fix:** an edge keeps the goodbyes of those who resumed, and reports 64 of them beside the others'. A socket's first Join says whether it resumed, whatever took its seat.
- **Rejected:** judging a dead edge's voters only within the smallest sample since its loss. That also gives up those who are really cut off.
- **Test:** `tests/bugs/record/moved-then-left.mjs` and `renewed-with-an-open-vote.mjs`.
- **Cost:** about 100 bytes at an edge for each token that resumed and left, at most until the close.
- **Open, by reading:** those who only vote never resume, so the first story still holds for them.

## After a second edge's loss

- **Found by** a model-made test of the core.
- **Showed:** the viewers of two failed edges all moved and voted, and nine in ten left at zero. The close came 64 s late, as `forced`.
- **Cause:** the first edge's movers took the 64 places for goodbyes, so the second's were never reported. Once the crowd had shrunk, the sample reached their ranks.
- **Fix:** calls [name the voters who are missed](large-audience-hides-a-lost-edge.md), and an edge knows of all that have come to it.
- **Test:** `LostEdge.ItsVotersWhoHaveMovedAreNotMissedWhenTheCrowdLeaves` and `tests/bugs/record/two-edges-movers-force-close.mjs`.
- **Cost:** up to 64 more ranks in each call, while any are missed.

The same test had the close `forced` by two clean rolling restarts, one before zero and one after the audience had left. `tests/bugs/record/rolling-restarts-force-close.mjs` holds since this fix.
