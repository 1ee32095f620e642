# A few short outages made every machine mix every layout

- **Found by** `Growth.LinksPingsAndPacketsDoNotGrowWithTheFleet`, and by a model-made test of [the fix for lossy machines](lossy-machine-keeps-its-work.md). It was never released.
- **Showed:** after four blackouts of 0.8 s, five machines mixed 4.7 times what was watched, for a minute.
- **Cause:** each edge blamed every other machine's mixer for the returns, and moved its streams to its own.
- **Fix:** a node blames a peer only while its links to most machines hold.
- **Test:** `tests/bugs/record/blackouts-multiply-mixing.mjs`.
- **Cost:** an edge that hears just one other machine blames nobody.
