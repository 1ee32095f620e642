# An edge with an old fleet file refused a new key for good

- **Found by** a model-made reading of the code, and then shown on a front door with a simulated fleet.
- **Showed:** during a rotation, an edge whose machine had missed the new file answered the new platform key 401. A back end retries only 429 and 5xx, so a paid gift was dropped. A token under a new key fared the same.
- **Cause:** the edge took its own file for the authority, though no fleet file needs to be current.
- **Fix:** an edge that lacks a key asks its stage cell for the names of the keys that each member has. It answers 401 once a majority lack the key, and otherwise 503. It never accepts a key that it lacks. This begins with format 12.
- **Test:** front: `NewKeys.*`. All four failed before.
- **A gap,** found by a model-made test of that fix: with cells of one, the edge asked the member on its own machine, which has the same file. It now passes over such a cell. `NewKeysInCellsOfOne.*` failed before.
- **Cost:** a wrong key waits one round trip to the cell, and up to 50 ms more, since an edge asks at most 20 times a second. While that cell has no majority, a wrong key gets 503 after 1 s. A right key costs nothing more.
- **Not taken:** 503 for every unknown key, which hides a typing mistake. A list that each edge fetches now and then, which is wrong for one period and costs a calm fleet messages.
- **Left:** a NewToken on an open socket and a host's dial at an ingest node still go by that node's file. The viewer's votes then wait for another token or connection, and an encoder dials again.
