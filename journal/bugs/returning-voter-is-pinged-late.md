# A close waited up to a second longer for a voter who was back

- **Found by** the simulator: `Voters.WhoComeBackSlowlyAreAllAwaited` failed on 25 of 60 seeds, by 0.2 s.
- **Cause:** a voter's new socket at the same edge got its first ping only when the last one to its dead socket was a second old.
- **Fix:** a new socket is pinged with the next call. The test then passed on all 60.
- **Cost:** one ping for each new socket of a sampled voter.
