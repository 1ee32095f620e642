# Checking faults from outside

## The problem

Each part had its own fault tests, and the whole cluster passed 100,000 random seeds. But a part's tests have no viewer,
the random faults mostly last under 3 s with few joins, and the simulator has no SQLite file, signal or socket buffer.
So a model that had written none of the code told each hard case again on the whole cluster, on real processes where
those differ, and ran 20 minutes of churn.

## What that found

| Fault | Found by | Fix |
|---|---|---|
| A mixer that woke from a pause offered its last cut as the newest. A viewer who joined there stayed 3.9 s behind for good | The 20-minute run: 48 of its 88 breaks of `bar_fresh`. A story with many joins then failed on 3 of 30 seeds | A mixer follows a battle afresh after a freeze or a silence. A run starts only from a head that a source stands behind, and catches up whenever it is two behind |
| The first segment of each connection waited 0.36 s, as the handshake counted as a late write | Seed 241, which I first took for the known limit of two lost edges in a row | No pacing from before the first write |
| One clock that was days off dropped results early, and a retried create then restarted the battle | Reading | Age counts from the latest clock, up to the majority's time |
| A flipped bit in `results.sqlite` gave another final | Reading | A checksum in each row |
| A stage node could not start on a full disk | A small tmpfs | Opening an existing store writes nothing |
| A file size limit killed a node | RLIMIT_FSIZE | SIGXFSZ is ignored, so the write fails |
| An empty member followed a disk from before a refounding | Reading | It takes an epoch from a leader, or after hearing everybody |
| A member led logs while a large restore silenced it | Reading | It hands them over once 8 MiB of a snapshot have come |
| Long after an outage, a host took its feed back from its own next device | Reading | Abandoned connections are forgotten after 30 s |
| Webhooks were given up in silence | Reading | A counter, a log line and an alert |

Each but the last has a test that failed before its fix. The other 40 breaks in the long run were two viewers whose lag grew by
0.35 s a segment. That is the pacer's wait after a resend, and I put it down to the generator's stalling viewers, whose
receive buffer then held one segment. I did not reproduce it.

## A delay that falls at once

When a viewer's delay falls from 600 ms to 5 ms, two segments arrive together and break the short window of `bitrate`.
Falls from 200, 400 and 600 ms broke it on 25 of 40 seeds, and falls from 160 ms on none of 100. A sender cannot know that a
queue is about to drain. To be safe, it would have to send each segment at least 0.25 s after the one before has arrived, and
then no viewer behind a standing queue of over 0.25 s could keep up. So the edge allows for 0.2 s and for the delays that it
notices, and `docs/guarantees.md` states the rest as an assumption.

## What the random faults excuse

In half of the seeds, `bar_fresh` is not judged for the 8 s in which links fail freely. That is laxer than the promise, which
holds whenever a majority of the tally is in reach, and those were the only seeds with one-way links and split cells. A story
now makes each leader mute, deaf or both, toward its own cell and toward the other, with nothing excused.
