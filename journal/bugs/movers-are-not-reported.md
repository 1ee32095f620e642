# A new edge did not report who had moved to it, and the close was forced

- **Found by** model-made tests of the core and of recent fixes.
- **Showed:** results were `forced`, 69 s after zero, with every vote counted. In one story 60 viewers moved from a dead edge into a crowd of 900, and at zero nine in ten left. In the other, six renewed their tokens as they moved, each with a vote open.
- **Cause:** in a large crowd most movers are outside the sample, and their goodbyes were dropped. When the crowd shrank, the sample reached their ranks and missed them. And a vote that came ahead of the Join took the seat, after which the resume went unnoticed.
- **Fix:** an edge keeps the goodbyes of those who resumed, and reports 64 of them beside the others'. A socket's first Join says whether it resumed, whatever took its seat.
- **Rejected:** judging a dead edge's voters only within the smallest sample since its loss. That also gives up those who are really cut off.
- **Test:** `tests/bugs/record/moved-then-left.mjs` and `renewed-with-an-open-vote.mjs`.
- **Cost:** about 100 bytes at an edge for each token that resumed and left, at most until the close.
- **Open, by reading:** those who only vote never resume, so the first story still holds for them.
