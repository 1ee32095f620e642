# `watch` hangs after a take-down, as it keeps asking an edge that is cut off

- **Found by** a model-made test of the commands.
- **Showed:** its first edge lost its links to the nodes, and it watched on at the second. 30 s after a take-down it was still running, and had said nothing.
- **Cause:** it reads the battle until that has ended, and left an edge only on an error. One that is cut off answers from its old copy.
- **Fix:** after a copy that is older than what the run has shown, the next request goes to the next edge. The same holds for the hosts' names, which no test shows.
- **Test:** `tests/bugs/clients/watch-asks-a-cut-edge.mjs`.
- **Cost:** a copy that is only a moment late also moves it on, which costs a second if the next edge is silent.
