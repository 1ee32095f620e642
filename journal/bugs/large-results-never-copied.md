# A new disk never got large results over a slow link

- **Found by** a model-made test of the operator's tools.
- **Showed:** with 10,000 results of 256 rooms each and a link of 100 Mbit/s, a new member had stored nothing after 150 s, and its links kept resetting.
- **Cause:** a page was bounded by its count, and so took 33 MB. Each shard asked again every 500 ms, until the sender's queue overflowed.
- **Fix:** a page takes about 1 MiB, and a member awaits one at a time. Every question is answered, and one that is not goes to a member again after 5 s.
- **Test:** `Results.LargeOnesReachANewDiskOverASlowLinkOnce`.
- **Cost:** a copy takes one round trip for each MiB.
