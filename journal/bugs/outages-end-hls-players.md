# Three kinds of outage still ended HLS players

- **Found by** a model-made test of the clients, while it tried [the fix for blackouts](blackout-ends-hls-players.md).
- **Showed:**
  - Behind nginx, ffmpeg exited after a blackout of 6 s if it played at an edge's own path. Release 0.5.0 played on.
  - With 32 edges behind nginx, a blackout of 14 s ended up to half of the hls.js players. That too was new in 0.6.0.
  - A stall of 4 s at the stage ended ffmpeg if it had a host's token.
- **Cause:** only one way to fail made a request wait: a cut-off edge's fetch. It did not if the battle's look-up failed, as a host's does in every stall, or if the edge had no list to repeat. The recipe also asked for a quick 503 where it had no other edge to try, and did not wait after a 504.
- **Fix:** one rule. A playlist that can be neither extended nor repeated in an outage is tried again from the start, for 20 s. The recipe asks for a quick answer only where it has others to try, and waits after a 504 too.
- **Tests:** `blackout-ends-hls-at-edge-path.mjs`, `blackout-ends-hls-of-many-edges.mjs` and `stall-ends-hosts-hls.mjs` in `tests/bugs/clients`. All failed before the fix, the second by chance for each player.
- **Cost:** a player that joins in an outage gets its error after 20 s, not 2.5 s.
- **Failed attempts:**
  - At first only playlists waited. ffmpeg fetches the init segment again and again, and exits if that fails, so the host's case then failed in 8 runs of 10. Every signed request now waits for its look-up (`Hls.AHostsRequestsWaitOutAStall`).
  - A waiting request held up an edge's stop for 10 s, and got no answer. A model-made test of this fix found that. A stopping edge now answers it (`waiting-playlist-holds-a-stop.mjs`).
