# HLS in bundles of a second

## The problem

HLS listed each 250 ms segment, with video and sound apart. A model-made test of stock players and a study of a launch showed four faults:

- Chromium's own player reloads once a second and keeps the newest three entries. It never asked for 40 of 160 segments, and played 28 s of 40.
- A viewer made 10 requests a second, or 36,000 an hour, which a CDN bills.
- An address had one size, so a weak phone could not step down.
- HLS viewers counted for nothing, so a battle with a large audience behind a CDN got the lean encoder and the smallest share of its mixers.

## The result

| | Before | Bundles |
|---|---|---|
| Chromium's own player, of 40 s | 28 s | 39.8 s |
| Requests a second of one player | 10 | 2. ffmpeg 5.1 makes 3 |
| An edge's µs a second for each of 300 players, at 360x640, two runs | 484, 475 | 221, 221 |
| The same at 720x1280, one run | 504 | 216 |
| Their kB a second, at those two sizes | 54, 102 | 46, 88 |
| hls.js behind the cut, as it comes | 2.9 to 3.5 s | 3.2 s |
| A new battle's first playlist | After 0.75 s | After 3 s |

The CPU is from `bench/run hls cost` on loopback without TLS, old and new side by side on four cores of a busy machine. It includes the edge's idle cost. The saving comes from the fewer requests, since the size hardly matters.
The fewer bytes should be the high effort, which 300 players now earn. We did not measure the two changes apart.

## The choices

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Where are segments joined? | At the edge, once for all its players | In mixers, a bundle would be a third form that is mixed and relayed beside the plain one |
| From which segments? | Plain ones | A chain takes 0.7 times the bytes, but its stream turns plain when a mixer is short or new. Two edges could then give different bytes for one address |
| In which container? | One MP4 fragment with two tracks. About 130 lines rewrite the boxes | Eight fragments in a row need less code, but few packagers write that, and Safari cannot be tried here. FFmpeg's muxer would need a demuxer for each track of each bundle on the edge's loop. MPEG-TS would end ffmpeg's third request, and add its packets' overhead for everybody. None of these was built |
| How long? | 1 s | 1.25 s would bring ffmpeg to 2.4 requests, but a playlist would then stand still for longer than its target duration. A target of 2 s puts players 6 s behind, and the close takes 2.5 s without a poll for an outage |
| Which size comes first? | The smallest, as Apple's player starts with the first | With the largest first, ffmpeg would not fetch a second size for the sound |
| In a mixed fleet? | The first address leads to bundles only in format 11 | A proxy may send the next request to an edge of 0.10.0 |

A playlist needs three entries, so it now waits 3 s at a battle's start and after a loss. nginx gives an edge 2 s, and then leaves it out for all its players. So a request with `Duelcast-Proxy` gets 503 at once, and waits on the recipe's last try.

## Counting the audience

A cache hides its viewers, apart from the first request, which has a token. Counting playlists would see only the cache, and would let anybody raise a battle's share with cheap requests.
So an edge counts the viewers who have opened a focus, and the seconds of video that it sends. The larger count becomes the `viewers` of the rendition's lease, and goes to the mixer in the message that 0.10.0 has too.

An edge that is not asked for the playlist has no lease, so its openings are left out. Behind one cache that takes turns over many edges, the count is then too low.
A resting subscription could carry it, but would hold a place at a mixer for each size that anybody might pick. That was not built.

## Wrong guesses

- **That 1 s would mend MediaMTX behind a cache.** By its source, it asks for the next playlist 0.97 s after the first, and drops its source if that has not grown. Varnish keeps a playlist for a full second from its fetch.
  With Varnish's defaults it got 21 to 59% of the frames. nginx's recipe has the wall second in its key, so its playlist grows once a second. With the same key in Varnish, MediaMTX failed once as it opened and then played everything.
  Holding a playlist until the next bundle would not help, since a lone player's second request still finds its own first answer. `Age` and `Expires` count in whole seconds.
- **That a player would make two requests.** ffmpeg 5.1 fetches the init segment again after every playlist.

## The players

`bench/run hls` ran once at an edge and once through each cache with all sizes, and once through both caches with one size. The table has the least share of the time that each played, from 12 to 24 s after a fault.

| | Calm | Stall | Blackout | Restart | At 600 kbit/s, through nginx |
|---|---|---|---|---|---|
| Chromium | 1 | 1, and 0.83 with Varnish's defaults | 1 | 0.99 | 1, at 288x512 |
| hls.js | 1 | 1 | 1 | 0.99 | 0.99, at 360x640 |
| GStreamer | 0.99 | 0.99 | 0.99 | 0.96 | 0.99 |
| ffmpeg, which gives whole bundles at once | 0.91 | 0.92 | 0.91 | 0.96 | 0.99 |
| MediaMTX, without Varnish's defaults | 0.56 in one run of four, and else 1 | 1 | 1 | 0.58 in one run, and else 0.98 | 0.58, as it keeps the largest size |

Both browsers had risen to 720x1280 in the calm. MediaMTX opened its source again after each fault. In the first run hls.js's sound read 0.5 after the stall, while we sampled its decoder twice in each bundle.
