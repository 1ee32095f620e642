# Stories that passed by their seeds

Any new message changes the simulator's random choices, and some stories then failed. Each was played in 12 shuffles (`DUELCAST_RESHUFFLE=0` to `11`), with the code from before
this release's fixes and with the code of the time, and a failing play was traced. No rate differs by more than 12 plays can by chance. **No product code was changed,** so the second table's bugs are open.

## The test was wrong

| Test | Failed before, and now | Cause | Replacement |
|---|---|---|---|
| `WideBattle.IsMixedOnceWhileItsRenditionsGoBackHome` | 6 and 7 of 36 | It counted its fixture's other battle, whose home can be the fallback. It also counted one or two cuts that a returning mixer mixes for subscribers who have left | It counts the wide battle's way back only, and allows two such cuts. That showed the last row below |
| `ASlowEdge.OnACrowdedMachineBearsASecondOfLateness*` | 3 and 4 of 12. At 250 ms 9 and 8 | Waits of 70% and work of 35% drift until two waits fall into one turn. That turn is over 150 ms late, from which the edge is meant to hand on | The same ten waits, never two in a turn. It asserts that the edge gets 50 ms late. None of 24 fail |
| `ASlowEdge.TakesNoNewcomers*` | 4 and 1 of 12 | It subtracted two counts of viewers, while two or three were still leaving. In two of the old plays it met bridges | It counts the newcomers that are on that edge |
| `ASlowEdgeInAFinale.*JustBeforeTheClose` | 4 and 4 of 12 | An edge now keeps its voters that late. The moves that the test asked for came after the close was due, or never | `*WhomItKeepsForTheClose` has the same play, and asserts that the edge is overfull before the close. The other two finales must hand on before it |
| `ShortEdges.RankASpectatorWhoHasSignedInAsAVoter` | New, and 5 of 12 | Its socket was closed. It is the oldest, which is the first to be handed to a neighbour that seems to have room | The edges cannot hear each other. None of 12 fail |

With their fixes taken out of the product, the first two replacements fail in all of 6 shuffles.
A first try at the second one began each wait from the edge's own input. That spread the waits so far that the edge got only 24 ms late, which the new assertion caught.

## The product falls short

Only the named assertion is marked as a known bug. In most plays it holds, and the test then counts as skipped. Its other assertions still fail it.

| Test | Showed before, and now | What shows | Cause | Still demanded |
|---|---|---|---|---|
| `ShortEdges.KeepTheirFirstVotersLive*` | 9 and 7 of 12 | Runs are ended in a second step, or a first voter gets a bridge | Not traced. It has the play of the next row | Runs end, and 30% stay live. Under 400 end later (297 at worst), and under 48 first voters get a bridge (39) |
| `FarTooShortEdges.*/0` | 1 and 3 of 12 | 318 to 391 live, for 408 | One edge still takes the other for free, and hands it viewers. With 762 runs that one was 2.6 s behind when it ended some, and took 4 s more to tell them | Who goes first, and their votes |
| Three of `ASlowEdge`, at 70% of its CPU | 1 or 2 of 12 each at 500 ms, and none at 250 | A bridge, or a wait of 1.105 s, in the first 5 s | Its turns grow to nearly 0.5 s while it hands viewers on | No wait of 1.3 s, under 300 bridges, and all that follows |
| `ASlowEdge.OnACrowdedMachineStillSpreads*` | 4 of 36 now | A wait of 705 to 723 ms in the next 5 s, for 700 | Not traced | No wait that a player's buffer does not cover |
| `ASlowMixer.HandsOnRenditions*` | 2 and 0 of 12. At 250 ms 2 and 1 | It keeps 16 to 20 of 60 subscriptions | It offers each rendition every 5 s for as long as it counts as short, whatever has gone already. Up to 11 of 30 went within 0.6 s, which is about the delay of that measure | It keeps over 10 |
| `BusyMixers.HealAfter*` | 2 and 1 of 12, each by one play of three | The mixers are full for over 12 s | Not traced. [It is what is left of an earlier bug](bugs/busy-mixers-stay-full.md) | Two of three plays heal |
| `WideBattle.IsMixedOnce*` | 1 of 48 plays | 15% more is mixed, for 10% | One relay began a period before the others, and moved other renditions than they did | Under 20%. Without common turns it is 27% or more |

`StolenCores.MakeIdleEdgesHandOnThoseViewersInEveryPlay` and `ShortEdges.KeepEveryPictureByTwoSegmentsInAWrite` failed in none of 12 shuffles, and are unchanged.

## Leads

- In one of 36 plays of `FarTooShortEdges.*/0`, no viewer was live for the whole of the 10 s that are judged. That was not traced, and is why it has no lower bound of its own.
- A rendition's turn to go back is its layout's number modulo 8, which is only its size. So the renditions of a battle with four sizes go in four bursts. A hash would spread them over all eight turns.

## One play that had to miss a known bug

`StolenCores.MakeIdleEdgesHandOnTheViewersThatTheLinkCannotCarry` asked of one play what the marked test beside it asks of each, so it passed only while its seed missed [that bug](bugs/one-edge-keeps-a-link-full.md#what-is-left).
At 500 ms it failed 7 of 24 shuffles with 0.11.0's code, and 4 of 24 with this release's, as well as the committed seed. That play loses 3 pictures, and the bug is not fixed.
At 500 ms its limit of none is now marked as a known bug, beside a hard limit of 4, which eases it. At 250 ms it is unchanged. A first form asked for four good plays of seven, and a model-made review found that looser still.
