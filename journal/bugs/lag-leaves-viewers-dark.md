# A lag of a third of a second left viewers without a picture (partly open)

- **Found by** model-made simulator tests. [Earlier attempts](slow-way-back-to-live.md) each changed one wait, which was not enough.
- **Showed:** no picture for all 10 s of a lag of 333 ms, in 10 seeds of 10. In a lag of 150 ms, 6 of 100 resumes were live too late.

| Cause | Fix |
|---|---|
| A commit and three hops make every picture 1.67 s old at its edge, where 1.5 s was the limit | The limit grows with the links' slowness, to 2.1 s at most, and only for pictures that have arrived late |
| A bridge was fetched once its cut was known, so the next picture grew too old meanwhile | On slow ways, bridges are fetched past the head, and mixers keep such fetches |
| A run that bridged took the bridge of the newest index too | The newest index goes as a picture while it can be shown |
| After a stall in a lag, the first bridge was asked for only when the late picture came (seed 73) | It is fetched once the picture is a second overdue |
| Every slow answer counted as a link's return from a failure. The edge then gave way, and its viewers went to edges with no open links | Only a wait beyond the measured way counts |
| An edge counted as starved after a flat second, and a bridge stream never ended that | The second grows with the slowness, and a bridge stream's new heads count |
| A clock question that had waited for a handshake made all later ages too old by the lag | The second reading halves its round trip. A picture in hand also keeps its own date, whatever a tap's stream says |
| A resume restarted its stream at the best choice, which did not follow the battle | In a lag it goes back to the upstream that it has just left |

- **Measured:** the seeds of 20 in which any of 12 switching viewers waited over 2 s. None broke one of the seven promises. None of 90 resumes was late in a lag of 150 ms.

| Fleet, segments | 250 ms | 333 ms | 400 ms |
|---|---|---|---|
| A machine for each node, 500 ms | 0 | 0 | 12 |
| The same, 250 ms | 0 | 0 | 20 |
| 16 edges on 8 machines, 500 ms | 0 | 1 | 5 |
| The same, 250 ms | 0 | 2 | 9 |

- The first three fixes and the sixth alone left 16 to 19 of 20 on 8 machines. The others were not measured one by one.
- **Tests:** `HardPaths.ALagOfAThirdOfASecond*`, `HardPaths.RunsThatBridgeInALag*`, `HardPaths.ASteadyLag*`, `SeedFinds.AViewerWhoResumesInALag*` and `TwoClocks.AFirstQuestionThatWasHeldUp*`.
- **Cost:** while any of an edge's ways is slow, a late picture may be 0.6 s older, which leaves the bar less margin for a VM's pause that goes unnoticed. Up to 1.5 s of bridges are mixed in vain. A starved edge behind a slow link goes quiet up to 2 s later. A mixer of 0.9.0 lets early fetches lapse, and they are repeated each round trip.

## What is left

From 0.4 s on, a picture is 2 s old on arrival, which leaves no room for a wait. A viewer that moves in a lag also finds an edge whose links take four round trips to open, and that edge refuses the join after 1.6 s.
`HardPaths.ALagOfHalfASecond*` is expected to fail. Not tried: a longer wait for such a join.

The first fix eased a promise of 0.9.0, that no picture starts over 1.5 s after its cut. `HardPaths.ALagOfAThirdOfASecondBringsNoPicture*` demands it again, and is expected to fail, with 1.67 s.
In that lag no picture reaches an edge younger, so the old promise can be kept only by showing nothing.
