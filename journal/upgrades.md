# Upgrading a running fleet

## The problem

Every release up to 0.8.0 needed all machines stopped, and a backup was the only way back. Links refused any other version. Three more things would have broken a canary: shards and lanes wrote the program's format, the result store converted itself on opening, and new battles got the program's `codec_version`.

## The design

The installed program is apart from the fleet's format, as in CockroachDB. Each node has one number, `Node::format()`, and writes everything in it. The options below were reasoned, and only the chosen ones built.

| How a message tells its format | Verdict |
|---|---|
| Agreed for each link | Segments and log entries are encoded once for many peers, and a finalize would have to end every session |
| A byte in each message | It works, but costs that byte for ever |
| **Three free bits of its type** | Chosen. Format 9's bytes did not change |

The third bit says that the sender knows of a finalize. Without it, one edge that is two releases ahead, and so starts in a later format, would raise the whole fleet.

| How it is finalized | Verdict |
|---|---|
| A key in the fleet file | An old file would take a node back |
| Every disk takes a mark that the old program refuses, and then the logs commit the format | The first plan |
| **The command tells each node, and every message passes it on** | Chosen |

The mark was to stop a machine from going back between the check and the commit. But an old program stops at the first message of a finalized peer, before it has read or stored any of it. And a member begins a new log file before its first entry of the new format, so that file's head is the mark.
One step is then enough, and an interrupted command needs no recovery.

Lanes' reports, reels' cuts and vote batches travel as bytes inside other things. No code converts them yet, since none has changed. A test fails if one of the first two does. A vote batch is encoded by hand, and no description covers it.

## What the audit found

An idle relay of the old release ran on for 10 s after the finalize, in one start of about ten: nodes dial only when they have work. So nodes without a disk now ask a stage cell once.

Two bugs were planted in the build that is ahead, and the audit failed on both. With rows written in the program's own format, the canary did not become ready after its way back. With one counter applied differently, the two programs' replays differed.

A wrong guess: the audit first made a few battles with short settings, to get stored results quickly. But a shard retires its battles in order, so they waited behind the others' 2 minutes. The whole run now has short settings.

## The build that is ahead

A switch in the source would have put test fields into the product's headers, and a patch goes stale with each edit nearby. So a script edits a copy by the structs' names.
`kFormat` is in every file, so nothing can be shared with the plain build. It leaves out the clients' commands and uses `-Og`, and takes 9 to 10 minutes of CPU.

## Handing over

Edges and members already handed over their work. Mixers and relays just exited. They now use the offer of [a crowded node](load-follows-capacity.md), except that a node with room will do even if it has no CPU to spare.

The longest time between two segments of one viewer, in audits of a whole upgrade on three shared cores:

| Run | Segment | Round a machine's stop | Otherwise |
|---|---|---|---|
| 30 viewers, 4 machines, three runs | 500 ms | 650 to 672 ms | 638 to 663 ms |
| 30 viewers, two cells of each role | 1 s | 1,282 ms | 1,257 ms |
| 200 viewers, 6 machines, cells of 5 | 250 ms | 470 ms | 425 ms |
| The same beside another audit, with the auditor itself stalled for 21 s of 70 | 250 ms | 2,363 ms, and 186 bridges | 960 ms |
| 6 viewers of H.264 | 500 ms | 546 ms | 603 ms |

A machine with viewers took up to 4.1 s to stop.

**By itself, the mixers' and relays' hand-over gained nothing that this load can show.** With each node restarted in turn under 24 viewers, the longest time was 651, 637 and 654 ms with it, and 643, 665 and 650 ms without, in pairs that ran side by side.
An exit closes its links, so subscribers moved at once before too, and a synthetic segment costs almost nothing to make again. It should matter where the segments that are being mixed at the exit are costly. That was not measured.

## An independent review

A model that wrote none of this read it, and ran the checker's case `upgrade`, which ignores the manual. Three seeds of three kept every check. Reading found these, each now with a test that failed first:

| Found | Fix |
|---|---|
| In a second upgrade, a restarted edge of the old release starts in a format that the new one no longer reads. Its question for the format was then refused, and it asked only once | A message without fields is read in any format, and the question is repeated |
| A full ingest node is not ready, so `status` exited 1 and the runbook's loop never ended. Each restart fills the other nodes | It counts as well while another has room |
| A stopping ingest node dropped its senders at once | See below |

| To move a sender | Verdict |
|---|---|
| Refuse a new dial in RTMP | The encoder has connected by then, so it does not try the name's next address. The port now closes |
| **Enhanced RTMP's reconnect request, while the old connection stays on air** | Chosen. It goes to every sender, since to the others it is an unknown status |
| Name the next node in that request | The fleet file has no public addresses of ingest nodes |
| Wait for each battle's end | Minutes for each machine. It remains the operator's choice, by `--drain` |

No encoder at hand follows the request, so a relay in front of ffmpeg started a second ffmpeg when it saw one. That host was on air at the other node 0.35 s after SIGTERM, and never left `feeding`.
Plain ffmpeg stayed on air for 9 s over RTMP and over SRT, and was then disconnected. That was one run, and OBS was not tried.
