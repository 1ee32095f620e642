# Voters who had moved were missed, and the close was forced

- **Found by** a model-made test of the core.
- **Showed:** after a planned drain, closes came 64 s late as `forced`, with every vote counted. It took viewers who had renewed their tokens (8 of 16 closes), who only voted, or who said goodbye at the new edge.
- **Cause:** a voter was a token's text, so one viewer was silent at the old edge and another was present at the new. A socket that only votes named no battle at its new edge. Goodbyes were forgotten with their edge's watch.
- **Fix:** a voter is its `sub`, and a renewal moves the seats of any other token. A model-made review saw that viewers may share a `sub` if a `jti` tells them apart, so that a cut-off audience would pass for one voter. Such tokens count by themselves. An idle socket takes a seat in its token's battle. The stage keeps goodbyes.
- **Test:** `tests/bugs/record/moved-voters-are-known.mjs` and `Voters.WhoWereSentOnAreNotMissed*`.
- **Cost:** a token with a `jti` or without a `sub` that is renewed only for the move is still two voters. A room's token that only votes is not awaited after a drain, and is missed after a broken socket until it votes again.
