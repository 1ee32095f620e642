# When all edges are short of CPU, most viewers lose their picture

- **Found by** model-made simulator tests.
- **Test:** `HardPaths.EdgesThatAreAllShortOfCpu*` expects a bridge. Its edges send no segment at all for 10 s, and `switch` broke too in 23 of 24 reshuffles. The other five promises must hold.
- **Measured** with the 2,400 viewers of `ASlowEdge`, 20 taps a second, and all four edges slow for 10 s. One run each:

| CPU, of what they need | First bridges | Fewest with a picture | All but one are live again | Broken |
|---|---|---|---|---|
| 90% | After 7 s | 538 | 2 s after the end | `gapless` |
| 70% | After 4 s | 0 | 9 s after the end | `gapless`, `switch` |

- **Cause,** as far as those counts show: every run falls behind alike. A thin bridge takes about as long to send as a picture, so bridges let none catch up. At 70% the edges also sent 637 viewers to each other in the first second.
- **Weighed, not built:** with less CPU than the sends take, some runs must lose their picture. An edge could end those runs and keep the rest live. But it would then also end runs in a hiccup that all edges share, which they now survive.
- **Since built:** [pairs and a floor](../overload-levels.md). That test still fails, as its edges are too small to measure their loops, and so slow that only ending runs could help.
