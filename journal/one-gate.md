# One gate for an ingest node

## The problem

RTMP and SRT, WHIP and the call each had a door with some of the checks. Only the call limited dials, none asked whether the node had lost the stage, and a moderator's key was not known at all.
A model-made test showed nine bugs from that on real processes. One host's redials made 200 processes in 5 s, and one SRT dial took 4.4 GB.

## The rule

`ingest::Gate` admits by key, date, draining, room, reach and the rate of dials. It also says whether a connection may stay, and senders and callers ask it each second and when keys change.
`tests/stage/gate_test.cpp` plays the five doors against those reasons.

| Question | Built | Lost |
|---|---|---|
| Whom does a cut-off node refuse? | A caller of that shard, and a host whom it has sent away for it. A WHIP host so loses one offer | Everybody, as `/readyz` says. Two nodes that each lack another shard would then take nobody |
| One count of dials or two? | One for her encoders and one for the call | With one, a page that redials in a fault would keep her encoder out |
| The platform's dials | Bounded by the room for callers | A rate for each battle would refuse a team of moderators, and that key can end any battle anyway |
| Processes that have yet to exit | A transcoder is killed as its sender ends, so the rate bounds them. 13,431 dials in 20 s left 3 at most | Counting them needs word from another thread, and gains nothing then |

## SRT's handshake

libsrt 1.5.1 sizes a filter's matrix and its list of losses by what the caller names, after the listener's callback, which is shown neither.

| Option | Verdict |
|---|---|
| Set a filter of our own, so that others are rejected | By libsrt's rules, every caller without a filter would get ours |
| Only a limit on the child's memory | It would still fill that much while all hosts wait |
| A socket filter in the kernel | It can only drop, so neither she nor the log gets a cause. Parsing the text needs hundreds of unrolled instructions |
| **Define `recvmsg`, and keep the thread's last handshake** | The callback runs in that thread, and refuses with a cause. The test fails if a later libsrt receives otherwise |

The first three lost on paper. With the last, the dial that took 4.4 GB is refused, and the child stays at 39 MB.

## Memory

Each child lowers `RLIMIT_DATA` before its sandbox, which has no call to raise it. Threads' stacks count against that, so the SRT child's are 512 KB. Builds with a sanitizer have no limit.
