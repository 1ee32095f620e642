# The end of a slight lag made an edge hand on viewers

- **Found by** the simulator, once other fixes had reshuffled it.
- **Showed:** `LagForAll.PassesForNoMachinesFullLink` shed 6 viewers, and failed in 3 of 48 reshuffles.
- **Cause:** a lag of 45 ms puts round trips on both sides of the 100 ms that count as slow. One edge saw a single slow way just as the lag ended, timed another as prompt, and blamed that machine. Its own readings were as old, and agreed.
- **Fix:** a blame counts only over a way that is over 25 ms slower than that. It then passed 48 of 48.
- **Test:** that one, unchanged.
- **Cost:** a link that really fills is noticed when its queue is 25 ms longer.
