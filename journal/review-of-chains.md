# A review of chains and the lean encoder

A model that wrote neither tried for half an hour to make H.264 at 250 ms decode wrongly or differ between mixers.

## Two wrong pictures

In both, a frame that goes on from the last keeps whatever differs too little for its quantiser. Every decoder agrees on the result, so tests of decoding saw nothing.

**An old score stayed, and sharply.** With six busy hosts at the default 300 kbit/s, x264's high effort still showed 1,555 for 1,666 after 0.75 s. The panel's macroblocks that change now get a quantiser of 30 at most.
The table counts pixels that were nearer to the old figure than to the new, of 124 that changed, in a scene of fine grain and in one of coarse grain.

| Coarsest quantiser | Standard | High |
|---|---|---|
| No limit | 21, 22 | 53, 31 |
| 36 | 8, 11 | 7, 7 |
| 33 | 0, 1 | 0, 1 |
| 30 | 0, 1 | 0, 0 |

A group grew by 1.3% at most, also with new scores in every cut. What the hosts' pictures lose was not measured. The lean encoder codes changed text afresh, so its 6 and 0 are blur.

**A blanked or replaced host left her outlines.** Letters of low contrast could still be made out 0.75 s later at 100 kbit/s, and specks at 300. After a blank only x264 kept them, and under a new host all three efforts did.
A finer quantiser would only make them fainter, so a chain now starts afresh when it loses a host.

## The auditor had never seen a chain

Its viewers did not ask for any, and its runs had 500 ms. It now takes and checks them in H.264. The protocol's limit of 95% for a segment was untrue of a group's first, and now says so.

| Faults | Chained segments | Viewers' changes of encoder | Chained copies made again | Violations |
|---|---|---|---|---|
| `mixer`, 60 s | 1,000 | 408 | 25 | 0 |
| `all`, 70 s | 879 | 466 | 45 | 0 |
| `live-mixer`, `live-dark`, `live-edge`, with 460 bridges | 229 | 149 | 0 | 0 |

These ran before the two fixes. FFmpeg also decoded each viewer's own sequence of each size with no error.

## What else held

- Hosts and the web client of 0.8.0, and FFmpeg through HLS, played a battle of default media through a mixer's death.
- With a lowered panel, a banner, a blank and a removal, each chained frame had a PSNR of 38.7 dB or more against the plain one. With one host blanked, one muted and the third removed, the next cut was silent.
- Inverted stripes and checks at full contrast overflow nothing in the lean encoder, at any quantiser.
- The small segment beside a keyframe still fits at 100 kbit/s, with sound and 32 hosts' counts.

## Tests and the new default

No limit was loosened. But tests that name 500 ms now miss the default: those of the stage, of HLS at the front door, and the simulator's outside `StoriesWithChains`, which has half of the seeds. So do the auditor's synthetic runs.
The browser's HLS test went from 10 to 12 frames a second, which spares it the uneven segments that the default has. The golden segment has no chain.

The live upgrade's changes are as strict as before: a link refuses the nearest newer version that it must, and the formats' tests are new.

## Left as it is

With six busy hosts at 150 kbit/s or less, every segment is a still whose figures can hardly be read.
