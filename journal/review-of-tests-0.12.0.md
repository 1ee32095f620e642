# A model-made review of the tests that 0.12.0 changed

A failing test may not be eased, and a wrong one is replaced by one as strict. A model that had written none of the changes read every line of the tests, the checker, the generator, the scenarios,
the benchmarks, the models and [the guarantees](../docs/guarantees.md) that was altered or removed since 0.11.0. It built and ran nothing, so the rates and times here are those of the changes' own pages.

## Eased, and still so

| Test | What passes now |
|---|---|
| `FarTooShortEdges.*/0` | Any number of live viewers. The limit of 85% is [marked as a known bug](lucky-seeds.md#the-product-falls-short) and has no floor, since one play of 36 kept nobody live |
| `ShortEdges.KeepTheirFirstVotersLive*` | Up to 399 runs that end in a second step, and 47 first voters with a bridge. Both were 0, which is marked |
| Three of `ASlowEdge` | In the first 5 s a wait of 1.3 s and 299 bridges, for 1.1 s and none. One allows 0.8 s afterwards, for 0.7. The old limits are marked |
| `ASlowMixer.HandsOnRenditions*` | Keeping 11 subscriptions, for 21. The old limit is marked |
| `BusyMixers.HealAfter*` | One play of three that does not heal, which is marked |
| `WideBattle.IsMixedOnce*` | 20% more mixing, for 10%, which is marked. Two cuts that are mixed for nobody are left out. Leaving out the fixture's other battle is right |
| `Close.IsNotHeldUpByFullDoorsWithoutALoss` | A close that is up to 55 s late with no spell, the price of [a timely vote](bugs/enrolled-voter-at-full-doors.md). That half was first deleted. It is back unchanged, and marked, as `*ForAVoterWhoHasGone` |
| `ASlowMember.HandsOnItsLogsThoughTheMembersAreFarApart` | 500 ms, for 250, for two votes that meet a tally's election. [The old limit was wrong](a-vote-that-meets-a-hand-over.md), and no promise is broken. At first any number of votes had that time, also at a stage's election |

Most of what the first six show was in 0.11.0 too. But their marks pass whether the bug shows or not, so a change that makes it show in every play fails only at the wider limit.

## Eased, and mended after the review

| Change | Outcome |
|---|---|
| The guarantees gained two excuses: 7 s for stalled HLS players, and an unheard voter whose screen still shows time | Both are gone. The first is a known issue with a marked test. An app that says that it lags is still [counted as unheard](bugs/lagging-player-is-not-unheard.md) with no fault |
| `api/viewers-vote-meets-a-hung-edge.py` took any of three answers from either proxy | Each has an exact list. HAProxy's new rule cuts one more vote short |

## Not eased

| Test | Verdict |
|---|---|
| `ShutDoors.HoldNoCloseForAVoterWhoseEdgeWasLostLongBefore` | It asserted a bug: shut doors within a minute of a loss are a spell. The loss is now 65 s before zero, with the same limit |
| `Sandbox.AFrameThatCrashesOrHangs*` | It asserted a bug for hangs. The crash is checked as before, and the hang as a refusal |
| `HerDevices.ItIsNewAgainOnAnotherEvening` | It asserted a bug. Its successor demands more |
| The page's tap between zero and the next frame, and `AmidShutDoors.ALostEdgesVoter*` | They asserted a lost vote, and now demand it |
| `ASlowEdge.OnACrowdedMachineBears*`, `newcomers_taken`, `ASlowEdgeInAFinale.*KeepsForTheClose`, `ShortEdges.RankASpectator*` | [They were wrong](lucky-seeds.md#the-test-was-wrong), and are replaced with the same limits. The first has a gentler workload, and asserts that it still makes the edge late |
| `FleetFileTest`, `block-copy-is-not-released.py`, `HlsBundleLength`, the conformance traces, the pages' words | As strict, for the new version, format or text |
| `LostEdge.AMajorityThatHasMoved*` | As strict for clients without a pass, and stricter with one |
| `ALoneFastClock.*NeverSeenAnother` | It waits 61 s, for 6, so that its known bug still shows |
| `clients/nginx.mjs` | The rig lacked six edges' paths. The case has lost its mark, and so is stricter, as are `OwnWord.*`, `BehindAProxy.*` and `CopiedGifts.*` |
| `front/door.cpp`, the other rigs and the planted patches | They follow the code, with no limit changed. Two rigs give their ingest nodes time servers |
| The generator's hosts | They dial only their directions and spares, as real ones must. That spares a sick fleet some links, so runs with such a fault do not compare with 0.11.0's |
| The checker | It also checks a final that is told in line, and has no new excuse. It does not see the stale pictures that a client now drops |
| New tests of this release that changed again: `Lifting.*Backlog*`, `Restore.OfTheStageCostsNoVote*`, `ManyClocks.*`, `MoversInLine.*` | The first two follow a more careful rule, and no longer cover the case that it gives up. The others were changed to fail without their fixes |
| `HerDevicesInAnUpgrade`, `HlsInAnUpgrade`, `OwnWordInFormat10`, `RegionsInFormat10`, half of `FreshCloses` | They went with the code for running nodes of format 10. None of them is left to play a battle from that format that still votes, though the reporter keeps its branch |
