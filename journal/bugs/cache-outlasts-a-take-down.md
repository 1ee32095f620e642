# A cache served a battle after its take-down

- **Found by** a model-made test with Varnish 7.1 at its default settings.
- **Showed:** after 9 s without a request, the next viewer got a playlist that was 9 s old, and one was served 3 s after a take-down. By their header, segments could be served for a minute.
- **Cause:** Varnish serves a stale copy for 10 s while it fetches the next, unless the header forbids that.
- **Fix:** playlists and segments both last a second in a shared cache, with `stale-while-revalidate=0`. Segments have an `ETag`, so a cache that asks again gets no body.
- **Cost:** a cache asks about each segment up to once a second while players want it, so up to seven times where it asked once. That does not grow with its viewers.
- **Test:** `hls.test.js`, with nginx.
