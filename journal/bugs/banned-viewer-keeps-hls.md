# A banned viewer's running HLS player plays on

**Open.** No fix was built.

- **Found by** a model-made review of bans.
- **Cause:** all viewers share one signed address, so that a cache can serve them all. It names nobody, and outlives every token.
- **Test:** `Hls.ABanEndsTheViewersPlaylist`, which is expected to fail.

| Fix that was weighed | Why it waits |
|---|---|
| Sign each viewer's playlist with its `sub`, and share only the bundles | Each player asks for its playlist once a second, and no cache could answer that. An upgrade would bring a CDN's whole audience to the edges |
| The same in the query | The manual's nginx recipe leaves the query out of its key, and so would serve her. Varnish and most CDNs do not, and would pass every request on |
| A new signature after each ban | The other running players could not learn it |

The first is right wherever edges can carry a request a second for each player, so it needs a choice by the platform. Its bundles would also need names that cannot be guessed.
