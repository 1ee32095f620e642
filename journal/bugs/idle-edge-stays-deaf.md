# An idle edge stays deaf when its neighbours die

- **Found by** a model-made test on real processes, with five machines, cells of five and three edges.
- **How it showed:** the machines of two edges went silent, which is a minority. The third edge was healthy and idle, but said no Ready and failed `/readyz`.
  Viewers were dark for the whole cut, of up to 30 s. One read of the battle through that edge cured it.
  They waited over 4.2 s in 1 of 8 runs, and on 0.9.0 they were dark throughout in 1 of 3. With only one silent machine, 3 of 3 held.
- **Cause:** an idle edge posts its load only to its neighbours. Once it awaits two machines and hears no other, it is deaf (`Hearing::judge`). A deaf node pings its open links, but opens no new one.
  This edge has none to a live machine, so it stays deaf until other traffic opens one. Viewers who come before the next post get in.
  [A proof of a way out before Ready](voter-lingers-at-cut-off-edges.md) closed that window, and was undone.
- **Test:** `CutEdges.AnIdleOneDoesNotStayDeafWhenItsNeighboursDie`, which failed with each of ten seeds.
- **Fix:** an edge that has been deaf for over 0.35 s knocks, with its next post, at seven machines at most: its neighbours, and then the members of its nearest cells. The test holds in 20 of 20 reshuffles, and `Growth.*` passes.

## An earlier fix that failed

A node that has been deaf for over 0.35 s dials the other machines of its region in turn, one every 0.1 s and each at most every 1.5 s. It passes over peers that are connected, awaited or unhealthy. That is about 20 lines in `LinkSet::check` and `Link`.

| Check | With the fix |
|---|---|
| The test above | Passes |
| The case on real processes, with a cut of 12 s | The longest gap was 1.0 s in 2 of 2 runs. Without the fix, 1 of 2 was dark throughout |
| The 64 tests of `*StolenCores*:*Hiccup*:*Partitions*` | None fails. One known bug, a queue after a hiccup, no longer shows |
| `CutEdges.AVoterFindsTheOneThatWorksWhileACloseWouldWait` | Its known bug no longer shows. We did not trace why |
| The rest of the simulator's tests | **`Growth.LinksPingsAndPacketsDoNotGrowWithTheFleet` fails,** and passes without the fix. With a stalled network, an edge's links and pings grow with the fleet. The others pass, and one more known bug no longer shows |

In a stall every node is deaf, and each went round all machines. So the fix dials a fixed few.
