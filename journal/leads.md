# Leads

Model-made tests of 0.11.0 and of the fixes for 0.10.0 and 0.12.0 left these. Each comes from reading the code, unless it says *seen*. None has a test.

## Votes

- *Seen in 6 of 40 runs:* with no fault, a first vote, a new `sub` and a spectator's token within 0.1 s leave a voter unheard.
- *Seen in 2 of 150 battles:* the JavaScript client of 0.9.0 got more points than answered votes when its `sub` changed under a limit. That is probably the resend that today's client no longer makes.
- A bulk socket keeps its mark after its edge is no longer full. At the next fullness, viewers' sockets may then take 48 extra places and shut out the platform's.
- *Seen 3 times, after a whole cell's restore:* a gift that was `counted` is `unknown_host` when it is sent again, since the restore forgot its host's seating or the gift.
- *Seen once:* a socket's vote had no answer until its resend got `forbidden` 6.5 s later (the checker's `cell-out`, seed 312135).
- *Seen once:* a vote that counted was `forbidden` after a viewer's token without `sub` gave way to one with, under a limit. That was before the client's last fixes.
- *Seen in 1 of 1,140 battles, on overloaded cores:* a web viewer with good tokens got no answer to a vote, which missed an `exact` result. It counted as unheard. Sixty replays held.
- A dead stage cell may fill an edge's room for votes, as [a dead tally cell](bugs/dead-tally-shuts-out-other-gifts.md) did.
- A plain GET of `/v1/watch` at a full edge evicts a socket, though it takes no place itself.

## The close

- *Seen in 5 battles:* behind a proxy, four to six viewers who call `close()` together while a vote is open make a calm close `forced`. They probably send no Leave.
- *Seen once:* banned voters with `jti` tokens who vanish at a lost edge hold the close.
- *Seen in the simulator:* an edge with at most 60% of the CPU that it needs makes a close up to 6.7 s late, which the checker allows as a spell.
- *Seen twice:* a close came 1.6 and 2.9 s late with no fault near it, in the checker's `spill` with `MATCHES=1` (seeds 25386 and 1). Five reruns of those seeds and one of another held, though four had only one core, where the checker excuses more. A spill in the grace delayed none of 19 simulated closes. A vote that is handed back, or an edge that is short of CPU, would fit both delays, and the checker allows for neither.
- *Seen once on overloaded cores:* a variant of `record/large-audience-hides-a-lost-edge.mjs` with threads closed without waiting for the lost edge's twelve voters. Three tries did not repeat it.
- *Seen once:* after 60 s of stops, the countdown ran 9, 9, 7, 7 with no sign of a stop (the checker's `no-tally`, seed 300972).
- After a host has left a lobby and returned, even a plain `close` waits for the tally.
- *Seen once:* in a take-down just after a restart of all nodes, with spills, lanes answered `closed` up to 0.25 s before `closed_ms`, and the outcome was `forced`. A slow lane should widen it (`take` in `shard_state.cpp`).
- An early sign-off that was held up is judged by when an edge reads it. Read after zero, it would hide a later vote that is lost.
- A mixer's stall across zero stops no clock, so it may cost all running HLS voters their last seconds.
- The movers of an edge that its file drains seem to be awaited for 62.5 s from its stop, and not from their move (`lacks_mover`).

## Load

- *Seen:* the checker's `doors` is late back to live with seeds 67, 8108, 22001 and 26003, as in 0.9.0.
- *Seen twice on busy cores:* `blackout.toml` at 0.001 closed a battle up to 30 ms too late.
- *Seen once:* three taps timed out outside the allowance for faults, in the checker's `region-isolated` with seed 9583. Two reruns held.
- In a storm of switches, a slow edge can send all its viewers to a neighbour with little room.
- *Seen on shared cores:* behind HAProxy with throttled edges, 158 of 700 viewers passed the short window's bitrate cap, the four that were read by 1% or less.
- *Seen:* the checker's `doors` with `SEED=22 SECONDS_OF_LOAD=80 MATCHES=1` broke "back to live in time" ten times. Two came from referrals, since mended. The others were not traced.
- A mover who first reaches a full edge after its battle's end may get neither Final nor `next`.
- nginx's `/edgeN/` has 300 ms for connecting and TLS together, where HAProxy has 1.2 s. It also has no `error_page`, so a vote *once* got a page of HTML while an edge restarted.

## The stage and the operator's tools

- *Seen once:* `GET battles` is 503 between adding a stage cell and founding it. That cell looks like an old one whose mounts have failed, so leaving it out could give a wrong list.
- *Seen once on busy cores:* `--carry-folders` refused a cell as not caught up, a second after `status` had passed.
- A release on a full disk may bar 0.9.0 from the folder until 0.10.0 has started on it.
- A battle from before `finalize` takes only 1,000 bans, so it may refuse those of a newer battle that names it as `next`.
- `Edge::mint` can wait twice for a silent region. By a second reading, it waits only once for each cell's first news.
- A `next` that is replaced stays reserved for 48 hours.
- Behind a CDN, a page's files can still come from two releases, since the recipes go by the client's address.
- A mixer with a slow core or with memory reclaim could have a healthy host left out. So could an old report, if she is unseated and seated again within its window.
- The ban that holds at once in a battle itself also lands when its chain's walk then ends in `conflict`.
- A spare with a full disk can be given a member that it can never start. `--replace` refuses a spare that has joined already.
- A repeat of an interrupted carry drops any `--replace` that it is given, also a corrected one.
- *Seen once:* a drained stage cell was not idle after 200 s. A battle that was created 0.1 s after the drain may have gone there.
- *Seen twice, once with 0.11.0:* a bulk socket's first batch got no answer just after a machine had joined.
- *Seen:* the auditor cannot dial a fleet behind `--proxy` (`tests/auditor/clients/device.ts`).

## Hosts, players and clients

- *Seen twice:* a transcoder that runs only 50 ms in every 2.5 s is disconnected as hung. Real competition for the CPU did not cause that.
- *Seen once:* behind nginx, 2 of 300 voters who reset their connection right after Leave were unheard.
- *Seen:* a change from AAC to MP3 over RTMP is silent with no error, and a file of one frame a second with B-frames had gaps in its sound.
- A rotation that is stated in mid-stream is missed, since `Posture` learns from the first frame alone.
- An edge whose URL has over 80 characters is never named in a refusal.
- Four left encoders of one host at one node may [evict each other](bugs/two-left-encoders-go-on-air.md) until one goes on air.
- With a twin, an encoder that she starts again [may still stay off the air](bugs/restarted-encoder-stays-off-air.md) for a start within 30 s.
- Once a left encoder's redial is on air, it may give the seat back to the later device when that returns.
- *Seen:* without a terminal, `duelcast watch` often prints a battle's last index twice.
- A host's page with a dead token makes six blind dials before it asks why.
- *Seen:* under libfaketime an idle ingest node spins two threads, unless `FAKETIME_FORCE_MONOTONIC_FIX=0` is set. Only tests use that library.
- A host who is blanked and then unseated or removed may be on air in the rematch's lobby 1 s later, since her bar ends with her line.
- `duelcast host --listen` may keep a still frame from a blanking that began and ended while it was between edges. The JavaScript `Camera` keeps drawing a frozen camera's last frame.
- An app whose feed's edge has missed her *Take me off air* may go on to the next battle unchecked (`hasEnded` in `web/client/host.js`).
- A sender whose timestamps run over 6% fast is undated for good, and so silent after any lifting.
- *Seen:* one core of ingest settles at five senders, where the manual has ten. After a short overload, frames are left out of passed streams too, for up to 8 s.
- WHIP's whole `Location` may be of no use behind a proxy, or once its edge has died.
- An ingest node that hears no other machine's clock waits 5 s at its start, and its hosts are off the air meanwhile.
- *Seen once:* at `segment_ms` 700, Chromium's own HLS player fell 8.2 s behind with no fault.

## Not tried

Real systemd and apt, clients' TLS or a proxy during an upgrade, a carry with zones, TLS or failing disks, real Firefox after the last fixes, and rosters of over 65,536 names.

With the fixes for 0.12.0: regions, suspended VMs, long round trips, a queue that makes a bar stale, real disk serials, wrong clocks at edits, many SRT callers under the limit on memory, HEVC, a call of six with real video, and ingest on more than two cores.

## Tried and held

- Rotations of the nodes' secret, and 27 disks that were emptied as fast as `status` allowed, under 2.3 million gifts.
- A full rotation of token and platform keys, `--accept-loss` on stage cells, full or frozen disks during an upgrade, going back after `finalize`, and 63 partial restores.
- Under the unit's list of system calls, the sandbox started although that lacked `seccomp`, apparently through `prctl`. The list now has it.
- A vote that was tapped at zero under a lapsed token counted if the `token` listener failed up to three times in a row. After four, the app had given no valid token by the close: the vote was `closed`, and its voter was unheard.
- A stage that is restored after a taken-down battle has retired shows it as voting, without the take-down. It ends `lost` at its close, which was an hour away in the run that saw no final. `docs/storage.md` now says so.
- A guest who is seated after the final is missing from a post that came before. She has no points, and the winners stay. `docs/integration.md` now says so.
- A last write-ahead file that the node cannot write is named by `status`. After a `chmod` the node went on without a restart, and the final was whole.
- Cells that are founded by separate calls do leave a new fleet at format 9, and `status` then asks for `finalize`.
- By reading, `end_visit` may overwrite `may_lack_votes`. The socket's refused votes are still listed then, unless they have had a lasting answer here or at another edge.
- A voter who signs out and in again on a dead link is not `enrolled`, so the page offers it no vote (`tests/integration/new-tokens.test.js`). An app that votes regardless breaks the protocol, and that voter is not counted as unheard.
- One sender's refusals used up a lane's room for them only after 260,000 votes in 830 battles that were all open. A token's allowance needs over two hours for those, and a valid vote still counted.
- Edges that die 50 to 650 ms after their relay wakes cost no vote in 48 simulated closes. By reading, `BattleState::finalize` clears `signed_off` after a `step::RecallTime`.
- A viewer who leaves in a tally's outage is unheard by [the roster's rule](../docs/close.md#how-voters-are-counted), since its vote stood refused when it left.
- In one reshuffle of an earlier tree, 2% lost their picture again after the blackout of `Recovery.*/For3sBehindAQueue`. 330 reshuffles of b60e3672 passed, 80 of them at 250 ms. The cause is unknown.
- A sender with only sound is disconnected when its token expires.
- `StageReach` counts full nodes as ways to the stage, and should, by reading: it asks only three nodes, and a fourth may have room.
- A script that counted 17 to 19 sockets for one host's token had given each socket only 2 ms to show its end. In ten runs the edge and the kernel always had 16. In the one where the script counted 19, the three others had their Goodbye, and were closed at a second read.
