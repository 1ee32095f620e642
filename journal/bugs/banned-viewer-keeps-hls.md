# A banned viewer keeps an HLS address that she has opened (open)

- **Found by** a model-made review of bans.
- **Shows:** her token is refused, but her running player goes on until the battle ends. She cannot vote, or open the next battle.
- **Cause:** all viewers share the signed addresses, as the docs promise, so that a cache can carry them. Her requests are then the same bytes as anybody's, and no edge can refuse hers alone.
- **Test:** `Hls.ABanEndsTheViewersPlaylist`, expected to fail.
- **Weighed, not run:**
  - A playlist address for each `sub`. Each signed-in viewer's two requests a second would pass every cache, and she could still read the shared segments.
  - A new signature after each ban. Players never read the first playlist again, so every ban would stop all of them.
- **Why no fix keeps the promise of 0.9.0** that one signature serves all viewers until its key is removed: in one history a banned viewer asks for the playlist, and in another an allowed one does.
  The edge gets the same bytes in both, and must serve the second. Behind a cache it gets no request at all. `Hls.AllViewersShareOneSetOfCacheableAddresses` demands that sharing.
