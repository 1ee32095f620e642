# The host's page aired the wrong thing, and said untrue things

- **Found by** a model-made test of the pages in Chromium.
- **Showed:** it fed the old battle under a new link, and said "You are live" with a dead camera or with no chunk taken. It could not get below 800 kbit/s. It missed a blank for an ID that is not ASCII, never opened an early link, lost the result, and was cut off by a rotation of keys.
- **Cause:** it read its address once and had a token of its own, took FeedStarted for proof, lowered only the bitrate that it asked for, and read claims as Latin-1.
- **Fix:** it shares the player's `Link`, and stops unless a new address names the same battle and host. `Host` ends with its tracks, is feeding only while chunks are taken, and renews a token whose key is removed. The camera's pixels fall with the bitrate. The show outlasts the feed. `duelcast host` also sends no chunk behind three unanswered ones.
- **Test:** `host-page.test.js`.
- **Cost:** "You are live" comes one chunk later. A path whose round trip exceeds a segment now gets a small picture as well as few bits.
