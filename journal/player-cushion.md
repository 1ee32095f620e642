# A buffer that fits the device

## The problem

The player kept its playhead at most 0.32 s before each arriving segment. The playhead is what is being heard, so an output's delay comes out of that.
In a model-made trial, Chromium played into a PulseAudio sink with a delay of 360 ms, as wireless headphones have. A steady tone had 3 or 4 holes in 30 s, 2.1 to 2.3 s in all. After each the player hurried back to the distance that had caused it.

## What was tried

| Rule | Delay of 43 ms | 183 ms | 360 ms |
|---|---|---|---|
| 0.10.0, from that trial | No hole | 0 to 4 holes | 3 or 4 holes |
| Add `AudioContext.outputLatency`, asked every 20 s | No hole | No hole | Could not be measured |
| **At a stall, take what was still in hand, and add 0.15 s** | Not changed, as it needs a stall | 1 hole of 0.25 s | 1 hole of 0.27 s in two runs, and none in a third |

`outputLatency` looked like the direct answer, and was the first guess. It gave 90 ms for the sink of 43, and 270 for that of 183. But opening a second stream changed the sink itself, whose delay rose from 360 to between 450 and 670 ms.
It also opens an output on every phone, most of which need nothing, and says nothing until the page has been tapped.

A stall measures the same thing for free: at the `waiting` event, 0.32 s were still in hand with the delay of 360 ms. A late segment leaves almost nothing in hand, and so adds only the 0.15 s.

The price is one hole to learn the delay, and another each time that the shrinking finds the headphones still on. So the wait before shrinking is 80 s then, and doubles. In the model of `tests/web/cushion.test.js`, 20 minutes have at most four stalls.

## The clock

The picture's clock is behind the client's countdown by this buffer, so vote buttons went dead 0.25 to 0.45 s early, and a larger buffer would have made that worse. The page now goes by the playing picture, for at most 2 s after the countdown's zero.
The close's grace covers a screen that is 4 s behind. A picture that stands still gets nothing extra, since its viewer may need the grace to reach another edge.
