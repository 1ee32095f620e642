# An edge repeated its old playlist just after its cut had healed

- **Found by** a model-made test of the clients.
- **Showed:** for about 0.4 s after a cut, a playlist was answered 200 as it stood before, even after a take-down.
- **Cause:** the edge heard its peers again, and so no longer counted as cut off, but had yet to hear what it had missed.
- **Fix:** a list that was asked for in a cut is not repeated until it has been extended.
- **Test:** `Hls.AnEdgeThatWasCutOffRepeatsNoPlaylistOfBefore`, in which the stage is away as the cut heals. It fails without the fix. A first form, which only varied the cut's length, passed without it.
- **Cost:** such a list waits through a stall that follows the cut. [One that nobody asked for](healed-edge-repeats-idle-playlist.md) was fixed later.
