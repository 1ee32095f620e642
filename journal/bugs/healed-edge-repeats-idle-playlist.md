# A playlist that nobody asked for in a cut was repeated as the cut healed

- **Found by** a model's reading of [the earlier fix](healed-edge-repeats-old-playlist.md).
- **Showed:** one of 24 playlists was answered 200 over 2 s after its take-down, in one run of four.
- **Cause:** only a request made an edge notice that a list had been through a cut.
- **Fix:** while it holds playlists, an edge looks four times a second whether it is cut off from their battles.
- **Tests:** `Hls.NorOneThatNobodyAskedForInTheCut`, which always fails without the fix, and `tests/bugs/clients/healed-edge-repeats-idle-playlist.mjs`, which does by chance.
- **Cost:** such a list waits through a stall that follows the cut.
- **Failed attempt:** a stall of the stage does not widen the moment on real processes, since the edge hears of the take-down without it.
