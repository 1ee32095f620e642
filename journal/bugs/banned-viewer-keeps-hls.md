# A banned viewer keeps an HLS address that she has opened (open)

- **Found by** a model-made review of bans.
- **Shows:** her token is refused, but her running player goes on until the battle ends. She cannot vote, or open the next battle.
- **Cause:** all viewers share the signed addresses, as the docs promise, so that a cache can carry them. Her requests are then the same bytes as anybody's, and no edge can refuse hers alone.
- **Test:** `Hls.ABanEndsTheViewersPlaylist`, expected to fail.
- **Weighed, not run:**
  - A playlist address for each `sub`. Each signed-in viewer's two requests a second would pass every cache, and she could still read the shared segments.
  - A new signature after each ban. Players never read the first playlist again, so every ban would stop all of them.
