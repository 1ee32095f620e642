# One token stalled an edge by piling up visits

- **Found by** a model-made test of the timed close.
- **Showed:** one Leave waited behind a refused vote, and 1,500 resends a second each began a visit. Another battle's viewers lost hundreds of pictures.
- **Cause:** a name's ended visits were kept while it had any clearing open, and each message walked them.
- **Fix:** an unlisted visit goes with its last socket or clearing. A name has at most 32 clearings waiting beyond one for each socket, and a further word is void. A vote that begins a further visit draws on the connection's Joins.
- **Test:** sim: `OneName.PaysForEachVisitAsForAJoin`, `OneName.KeepsOnlyAFewLeavesWaiting`.
