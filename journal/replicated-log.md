# The replicated log

## The problem

An acknowledged vote and a published cut must survive any minority of bad disks, also a disk that comes back old or
empty without its node knowing. Plain Raft trusts its disk. The one embeddable Raft library in Debian 12 is
unmaintained, and in the measurements made before this project it lost 100 of 200 acknowledged entries in that case.
So the log is written here, with the restart rules that `docs/storage.md` states.

[roll.md](roll.md), [log-flow.md](log-flow.md) and [log-damage.md](log-damage.md) have the later changes. The model named below is now `spec/roll.pml`.

## Two holes that checking found

**The starting design's election by all members was unsafe.** It let any candidate win with the votes of all members.
The spin model broke that at once, with three members and one old disk:

1. A, a non-voter, stands in term 2, and B votes for it. A's request to C is delayed.
2. B and C elect a leader in term 3, and commit an entry.
3. C restarts from an old disk, gets A's request, and votes for it.
4. A has all votes. Its opening makes C a voter, and A and C go on without the entry.

B's vote was older than the promise that C forgot. The rule now has one more condition, which departs from the design:
a vote counts only under the nonce that the candidate knew when it stood. Every vote is then given after every voter's
last restart. The pre-vote already carries the nonces, so it costs no round. My first implementation had the hole, and
I had reasoned by hand that it had none. 3,000 seeds of random faults missed it, because it needs a request that is
delayed across a restart. A scripted test now replays it, and failed before the fix.

**Syncing the file of the process before was not enough.** A killed process can leave records in the page cache only.
I synced that file at the start, and retried after a failure. But a second sync succeeds without saving what the first
dropped, so the node built on entries that were not on its disk. I had seen this and dismissed it as just another old
disk. A cell of one lost data on seeds 1570, 6271 and 11714, once faults were also timed to strike just after commits
and elections. The last file is now written again at each start, which costs about 32 MiB of writing at most.

## Choices

These were reasoned, not built both ways.

| Question | Choice | Why not the other way |
|---|---|---|
| A failed write or sync | Cut the file back and repeat the batch. The node confirms nothing meanwhile, and stays a voter | Its memory is intact and it has promised nothing unsaved. As a non-voter it would need all members after a failure on a majority |
| Damage in a file | Skip the rest of that file only. Each entry names its predecessor, so no false log can be pieced together | Cutting the series there would destroy good later files |
| A late follower's snapshot | Take a fresh one from the machine | Sending the file would keep the whole log since that file in memory: 1.5 GB for a 500 MB lane |
| Handing over | Send the order behind the last entry, and step down at once | Waiting for the successor's confirmation would need a way to refuse proposals meanwhile |
| A member that flaps | After two returns within a minute, it gets no log until it has stayed for one | With only the probation of 2 s, one that was out for 0.7 s in every 4 s took its logs down each time. A longer probation for all would slow every rolling restart, and only move the period that beats it |
| Split votes | Members stand 20 ms apart, in each log's order of preference | Random timeouts are slower, and do not spread the leaders |
| Idle traffic | One pulse on each link every 60 ms, for all logs and both roles | A heartbeat and an answer for each log grow with the logs |
| Founding | Only the first member draws the epoch, whoever is asked | Two requests at once could otherwise give a cell two epochs |
| Voting again for the same candidate | Never | It may have restarted from an old disk, and would lead that term twice |

## Measurements

Failover on real processes: a tally cell of three with six idle lanes on loopback, from the signal until the other two
lead all lanes, by polling their metrics. The 32-core machine was busy with other work.

| Fault | Six runs, ms |
|---|---|
| SIGKILL | 14, 24, 7, 10, 19, 13 |
| SIGSTOP | 293, 294, 263, 314, 294, 324 |

In the simulator, a follower 60 ms away took a 500 MiB snapshot in one transfer, in 4.7 s, while 130 MB more were
logged. The log's own throughput has not been measured apart from the roles that use it.

Random faults: seeds 1 to 42,000 pass on cells of 1, 3 and 5, with 60 disturbances each.

| Model: members, terms, entries, restarts | States | Result |
|---|---|---|
| 3, 3, 2, 1 and 3, 2, 3, 2 (`spec/run`, 24 s of CPU with the four weakened rules) | 0.7 and 2.9 million | Holds |
| 3, 3, 3, 2 | 39.6 million | Holds |
| 3, 2, 3 and 3, 3, 2, with unlimited restarts | | Not finished in 400 s |
| 5, 2, 2, 1 | 24.7 million | No violation before 3 GB ran out, and a larger run did not finish. The unsafe rule failed after 2.7 million |

Eight bugs were planted, one at a time. The scripted tests caught all eight. Random faults (1,500 seeds on three members
and 1,000 on five) caught only the first four, so neither kind of test can replace the other:

1. A restarted member votes at once.
2. Non-voters' votes count toward a majority.
3. A follower confirms entries before it has synced them.
4. A failed batch is repeated without cutting the file back.
5. A rejoin counts before it is committed.
6. Non-voters' copies count toward a commit.
7. Entries of earlier terms are committed by counting copies.
8. A vote counts under any nonce.

## Known limits

- `Machine::snapshot` and `Machine::restore` run on the node's thread. A member hands over its other logs while it
  receives a large snapshot, but during the restore it counts toward no majority.
- A damaged file stays until snapshots cover it, and is reported at each start until then.
