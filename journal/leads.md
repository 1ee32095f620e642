# Leads

Model-made tests of the fixes for 0.10.0 left these. Each comes from reading the code, unless it says *seen*. None has a test.

## The close

- *Seen twice:* a close came 1.6 and 2.9 s late with no fault near it, in the checker's `spill` with `MATCHES=1` (seeds 25386 and 1). Five reruns of those seeds and one of another held, though four had only one core, where the checker excuses more. A spill in the grace delayed none of 19 simulated closes. A vote that is handed back, or an edge that is short of CPU, would fit both delays, and the checker allows for neither.

## Load

- *Seen:* the checker's `doors` is late back to live with seeds 67 and 8108, as in 0.9.0.
- *Seen twice on busy cores:* `blackout.toml` at 0.001 closed a battle up to 30 ms too late.
- In a storm of switches, a slow edge can send all its viewers to a neighbour with little room.

## The stage and the operator's tools

- *Seen once:* `GET battles` is 503 between adding a stage cell and founding it. That cell looks like an old one whose mounts have failed, so leaving it out could give a wrong list.
- `Edge::mint` can wait twice for a silent region. By a second reading, it waits only once for each cell's first news.
- A `next` that is replaced stays reserved for 48 hours.
- Behind a CDN, a page's files can still come from two releases, since the recipes go by the client's address.

## Hosts, players and clients

- Four left encoders of one host at one node may [evict each other](bugs/two-left-encoders-go-on-air.md) until one goes on air.
- With a twin, an encoder that she starts again [may still stay off the air](bugs/restarted-encoder-stays-off-air.md) for a start within 30 s.
- Once a left encoder's redial is on air, it may give the seat back to the later device when that returns.

## Not tried

A full rotation of token keys, `--accept-loss` on a stage cell, the systemd unit, disks that hang during a runbook, going back after `finalize`, and rosters of over 65,536 names.

## Tried and held

- A vote that was tapped at zero under a lapsed token counted if the `token` listener failed up to three times in a row. After four, the app had given no valid token by the close: the vote was `closed`, and its voter was unheard.
- A stage that is restored after a taken-down battle has retired shows it as voting, without the take-down. It ends `lost` at its close, which was an hour away in the run that saw no final. `docs/storage.md` now says so.
- A guest who is seated after the final is missing from a post that came before. She has no points, and the winners stay. `docs/integration.md` now says so.
- A last write-ahead file that the node cannot write is named by `status`. After a `chmod` the node went on without a restart, and the final was whole.
- Cells that are founded by separate calls do leave a new fleet at format 9, and `status` then asks for `finalize`.
- By reading, `end_visit` may overwrite `may_lack_votes`. The socket's refused votes are still listed then, unless they have had a lasting answer here or at another edge.
- A voter who signs out and in again on a dead link is not `enrolled`, so the page offers it no vote (`tests/integration/new-tokens.test.js`). An app that votes regardless breaks the protocol, and that voter is not counted as unheard.
- One sender's refusals used up a lane's room for them only after 260,000 votes in 830 battles that were all open. A token's allowance needs over two hours for those, and a valid vote still counted.
- Edges that die 50 to 650 ms after their relay wakes cost no vote in 48 simulated closes. By reading, `BattleState::finalize` clears `signed_off` after a `step::RecallTime`.
- A viewer who leaves in a tally's outage is unheard by [the roster's rule](../docs/close.md#the-roster), since its vote stood refused when it left.
- In one reshuffle of an earlier tree, 2% lost their picture again after the blackout of `Recovery.*/For3sBehindAQueue`. 330 reshuffles of b60e3672 passed, 80 of them at 250 ms. The cause is unknown.
- A sender with only sound is disconnected when its token expires.
- `StageReach` counts full nodes as ways to the stage, and should, by reading: it asks only three nodes, and a fourth may have room.
