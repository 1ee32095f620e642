# Bridge the gap

## The problem

A run never skips an index, segments take 95% of their bitrate, and the cap is 110%. At `39e465f` a run repaid lag at 5%. Trials with interrupted viewers showed
what follows: a 5 s hiccup left the bar late for a minute, and a 12 s one for three and a half, after which the viewer's votes missed the close. Since lag was so
costly, clients left an edge after 300 ms. That made herds, and the herds called for leniency, jam signs and Busy.

The aim is a fresh bar in every real segment, and a live picture within 2 s, five round trips and a tenth of the interruption. Below 300 kbit/s it is a third.

## The options

| Option | Rule | Commit |
|---|---|---|
| Bridges (chosen) | An index whose cut is over 1.5 s old goes as a tiny segment with the bar and no video | `7f49ef5` |
| Smaller segments | Segments take 80%, 65% or 50%. Every picture is sent, as fast as the cap allows, and chunks are kept for 65 s | `82fa67c` |
| One still picture | One segment spans the whole gap | Not built |

Both commits have `tests/sim/way_back_figures_test.cpp`, which `sim_test --gtest_also_run_disabled_tests --gtest_filter='WayBackFigures.*'` plays. The share is
`kSegmentPercent` in `src/model/segment_share.h`. One viewer watches six hosts at 600 kbit/s with 500 ms segments, a gift comes every 100 ms, and the viewer's
link goes dark. Each figure is one run of one seed, in simulated time.

These are the seconds from the end of the interruption until the bar is fresh (a segment under 3 s old), and until the picture is live (a real one under 1.6 s old).

| Interruption | 1 s | 2 s | 5 s | 12 s | 20 s | 60 s |
|---|---|---|---|---|---|---|
| Allowed until live | 2.1 | 2.2 | 2.5 | 3.2 | 4 | 8 |
| Synthetic bridges | 0, 0 | 0.1, 0.1 | 0.1, 0.1 | 0.1, 0.1 | 0.1, 0.1 | 0.2, 0.2 |
| H.264 bridges, short names | 0, 0 | 0.1, 0.1 | 0.2, 0.2 | 0.5, 0.5 | 0.9, 0.9 | 2.8, 2.9 |
| Segments of 50% | 0, 0 | 0, 0.5 | 2.3, 3.6 | 8.4, 9.6 | 16, 17 | 52, 54 |
| 65% | 0, 0 | 0, 1.0 | 4.3, 6.6 | 15, 18 | 29, 31 | 95, 98 |
| 80% | 0, 0 | 0, 2.1 | 8.4, 13 | 31, 36 | 59, 64 | 197, 202 |
| 95%, at the cap's full speed | 0, 0 | 0, 12 | 30, 48 | 115, 132 | 216, 234 | Over 700 |

With all mixers cut off instead, bridges took at most 0.4 s, and smaller segments up to 2.5 s less than above (at 95%, up to 12 s less).

| | Bridges | 80% | 65% | 50% |
|---|---|---|---|---|
| Violations of `bar_fresh` after 5, 12, 20 and 60 s | None | 94, 457, 882, 3,019 | 50, 276, 528, 1,812 | 35, 203, 382, 1,301 |
| Violations of other promises, or after 1 or 2 s | None | None | None | None |
| Picture never sent, after 1, 2, 5, 12, 20 and 60 s | 0, 1, 4, 11, 19 and 59 s (61.5 s in H.264) | None | None | None |
| The edge's cache at its peak, 60 s, kB | 149 (252 in H.264) | 3,630 | 2,949 | 2,269 |
| Chunks of six top-rung hosts at each stage member, computed | 27 MB | 116 MB | 116 MB | 116 MB |

The times flatter the smaller segments, as they are those of arrival. A player that shows every picture, 5% fast, needs 20 times the gap whatever arrives. A
player that jumps to live loses the same pictures as with bridges, after it has downloaded them.

### The price in picture quality

This is luma PSNR in dB, and SSIM, of the big tile of `seat0` with four hosts, against the host's own video scaled to the tile. The footage is 4 s of
what `bench/run video` films, which is generated, textured and moving. `Scene::mix` was given each budget, and ffmpeg compared the pictures.

| Rung | 95% | 80% | 65% | 50% |
|---|---|---|---|---|
| 300 kbit/s | 33.7, 0.939 | 32.6, 0.924 | 31.2, 0.903 | 29.1, 0.866 |
| 600 kbit/s | 39.0, 0.965 | 37.9, 0.956 | 36.3, 0.947 | 34.6, 0.930 |
| 1,200 kbit/s | 41.5, 0.968 | 40.8, 0.965 | 39.6, 0.956 | 37.9, 0.945 |
| 2,500 kbit/s | 42.7, 0.971 | 42.7, 0.971 | 42.6, 0.971 | 41.9, 0.968 |

The top rung loses little because this footage fills only about half of it at the encoder's finest quantiser.

### One still picture

It would be simpler, and its cost would not grow with the gap. But the run would skip indexes, which `gapless` forbids, and which the protocol of 0.1.0 tells
clients never happens. Its bytes would also depend on where each viewer's gap began and ended, so it could not be shared or compared between mixers. It breaks a promise
by its definition, and no measurement could change that.

## The choice

Bridges. A segment that takes a share s repays a gap of t in about t x s / (1.03 - s), so a tenth of t needs s under 9%, which is no picture. Halving
every segment costs every viewer about 4.5 dB on the lower rungs all the time, and still breaks the fresh bar after 5 s. Bridges cost only the interrupted viewer, and only
pictures that were too late to be live. Smaller segments do win at 2 s, where they lose nothing and bridges lose 1 s.

## How small a bridge must be

By the same sum, with a cap that vote answers share, a tenth needs 8% and a third needs 24%. The first bridges missed both on the lowest settings.

| Bridge, 250 ms segments | At first | Change | Now |
|---|---|---|---|
| Synthetic, 10 kbit/s | It repeated the header's seats and points as tiles. With three hosts that was 29%, and random seeds took 0.41 t | No tiles, and the header's checksum as the payload. A rung too low even for that is refused | At most 75 bytes, or 24% |
| H.264, six long names | At least 915 bytes at 288x512 and 2,231 at 720x1280, where 300 kbit/s allow 750 | Two more steps: no names, and then no status line | 352 and 635 bytes of video |

These are the seconds until live after 60 s, with six hosts and the largest picture.

| Segments | Synthetic, 10 kbit/s | H.264, 100 kbit/s | Synthetic, 300 kbit/s | H.264, 300 kbit/s |
|---|---|---|---|---|
| Allowed | 22 | 22 | 8 | 8 |
| 250 ms | 13.2 | 15.8 | 0.6 | 4.6 |
| 500 ms | 6.0 | 7.1 | 0.3 | 4.4 |
| 1 s | 3.0 | 4.5 | 0.2 | 5.1 |

Each step of the H.264 ladder is an encode, of 2 to 35 ms on a shared machine. So after a miss the mixer skips the steps that cannot fit. The simulator does not charge that time.

## Wrong guesses

| Guess | What happened | Fix |
|---|---|---|
| A bridge can show the usual panel | Six hosts took 10.6% of the lowest rung, and could not be read | Rows that follow the macroblocks, `cbd78bf` |
| The least H.264 bridge is about 800 bytes | That was the smallest picture. A battle may give the largest one a low rung too | Above |
| Bridges may use the room that the short window has for one segment | The auditor took that to be the largest segment in the window, which was a bridge. Ten came to 17,605 bytes where 15,778 were allowed | Pace them one by one, `b4e9835` |
| A bridge moves the run's slot on like any segment | With 1 s segments, each picture then became due just after it had grown too old, and the run was bridged for ever | `fc86782` |
| Only the current layout can be too old | After an outage, a tap was answered with a picture that was 3.7 s old | `58f88a0` |
| Earlier cuts lie whole periods before the newest | A cut that an election had delayed was bridged at 922 ms | `1510dba` |
| A cut from before a restart is old | After a power loss of under a second, it was not | `162f6d5` |
| A cut is as old as it was when it was sent | One that had waited 5 s in a paused mixer's socket passed for new | Ages start at the stage, `1c3e26b` |
| Bridges can wait behind pictures | A mixer that was a third short of time finished each picture just too late and made no bridges, so viewers got 2% of the pictures | `8716d58` |

## Time constants

Bridges were also meant to halve the time constants. The count is of named durations, whether they are derived or not:

```
git grep -c 'constexpr Duration ' COMMIT -- src/edge src/delivery src/client src/model/deadlines.h 'src/node/starvation*'
```

| Where | `39e465f` | `d4a8cf4` |
|---|---|---|
| `src/edge` | 42 | 17 |
| `src/delivery` | 16 | 9 |
| `src/client` | 13 | 8 |
| `src/model/deadlines.h` | | 19 |
| `src/node/starvation` | | 3 |
| All | 71 | 56 |
| Those that are not derived from others | 71 | 50 |

The three folders alone have halved, but most of the deadlines moved to one header, and they count. So the aim of 35 was missed. The count leaves out durations without a
name, such as a fraction of another, and the pacer's two spans in seconds. Most of those that remain are promises, parts of the viewer's contract, or the lifetimes of
unrelated caches. Making those equal would lower the count and remove no mechanism.
