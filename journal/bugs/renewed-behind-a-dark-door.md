# Voters who renew as they leave an edge that they cannot reach force the close

Open.

- **Found by** a model-made test of the close, on real processes.
- **Shows:** an edge's client port drops all packets 14 s before zero, and the edge keeps running. Its 70 voters of a battle renew their expired tokens and move. Every vote counts, but two or three of six such battles end `forced`.
- **Cause, by reading:** the edge still reports the old ranks as connected and silent, and strangers stand only for voters whose edge or socket has ended. As many are silent as are heard, so the sample decides by chance.
- **Test:** `tests/bugs/record/renewed-behind-a-dark-door.mjs`, which is expected to fail.
- **Not chosen:** letting strangers stand for connected voters too. A heard minority that reconnects under new tokens would then stand for a majority that is cut off, and lose its votes.
