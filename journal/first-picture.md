# The first picture of a first visit

## The problem

A model-made trial of 0.10.0 counted about 11 round trips from the link to the first frame, without any handshakes. The page loaded 22 modules in five levels of imports.
Then it read the battle and the directions, dialled, joined, and fetched init segments in turn.

A proxy that only delays bytes hides TCP's slow start and the handshakes of later connections. So `bench/switching/first-picture.js` delays each packet, and uses TLS. There 0.10.0 took 17.6 round trips.

## The floor

After the page's own handshakes, the page takes one round trip if it is under 14 kB. The battle's ID is in the fragment, so the directions take a second. A WebSocket then needs four: TCP, TLS, the upgrade and the Join.
So no picture that comes over the WebSocket can be there before the sixth, and its segment's slow start adds one. Only the page's own connection can do it in three.

## What was tried

Medians of five visits in round trips of 150 ms, each to a rendition that nobody was watching, on a machine that was busy with other work.

| Design | First frame | Worst | It moves |
|---|---|---|---|
| 0.10.0 | 17.6 | 19.0 | 19.9 |
| One file of 27 kB with gzip, which has the style and all scripts | 11.3 | 11.7 | 13.6 |
| That, and one call for the directions, the battle, the init segments and a still | 4.7 | 6.0 | 11.2 |
| **A page of 8 kB that makes that call, with gzip, and then loads the rest** | 2.7 | 3.0 | 11.3 |

The whole benchmark then gave 3.0, 3.9 and 11.8 for nine visits, with over two runnable threads for each core.

The one file needed two round trips, and had to be parsed whole before it asked for anything. It also has no way to notice that its end was lost: Chromium leaves such a document `loading` for ever, with no event.
Without gzip the call's answer has 16 to 18 kB, and with it 11. The rest of the player has 25 kB. With its spaces kept it had 40, which barely fitted its two round trips.

## What it costs

- The edge that serves the page fetches the lowest rung of one focus, and keeps it mixed for 3 s. A crowd shares that. A lone visitor costs a mixer twelve lean segments of 288x512.
- The directions wait for the still, for at most 200 ms. A cold mix took 30 ms on idle cores and 80 to 100 on busy ones, so a limit of 100 ms was too near.
- The build needs esbuild.

## Not chosen

- **Fetching `segments/LAYOUT/newest`.** It enrols a voter who never signs off, so every close would have had unheard voters.
- **Joining at the page's own edge.** It saves the wait for directions, but every edge would then serve every battle.
- **Resuming the run from the still's index.** The run would begin a second late, and taps would be slow until the player had caught up.
- **Dialling from the first script, and the Join in the upgrade's address.** By the count above they would bring motion from 11 round trips to 8. Neither is built.

## WebKit

WebKitGTK 2.50 does not bear a jump while its pipeline starts. With 0.10.0's jump to the first segment, the one start that was traced failed twice with "Failed to push buffer" before it played.
With the still's further jump, the page's main thread hung in a GStreamer flush in most starts, and waiting for `seeked` did not help. With ManagedMediaSource the player therefore moves the media to the video's clock, by `timestampOffset`, and puts the run behind the still.
Elsewhere the video's clock stays the battle's, which tests and benchmarks read.
