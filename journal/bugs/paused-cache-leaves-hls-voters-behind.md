# A pause of the cache left HLS voters behind, and the close did not wait

- **Found by** a model-made test of [the wait for HLS players](hls-voters-stay-behind.md).
- **Showed:** nginx stood still for 5 s. Four players went on 6.4 s behind, and their last taps were `closed`.
- **Cause:** only faults of the fleet's own nodes were signs of a stall.
- **Fix:** so is a gap of 3 s in requests for playlists that had been steady for 5 s, unless a small audience's new player ends it.
- **Test:** sim: `HttpAudience.OnHlsIsAwaitedAfterItsCacheWasPaused`.
- **Cost:** a balancer that spreads a few players at random can give that sign falsely, and the close then waits up to 7 s for one who does not sign off. One cache of several that pauses gives no sign, and its voters' last votes can still miss. They count as unheard.
