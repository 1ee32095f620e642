# Pacing a connection before its first segment

A connection has no bitrate until its Join is admitted, but its vote answers count against the cap. A seed found this (`simulation.md`).
`tests/edge/outlet_test.cpp` then showed four ways to break the cap, each at all three segment durations:

- A burst of answers before the first Join.
- The same before a resuming Join.
- Answers that followed the last segment on a lost connection. The Join reports only that segment's age.
- Answers at the bitrate of a Join for a higher rung, before its first segment.

## Options

| Option | Outcome |
|---|---|
| Charge the bytes once the bitrate is known | Not built. It cannot take back a burst that follows an earlier connection's segment |
| Pace at the whole of 10 kbit/s until the first segment | Random orders of votes, Joins and resumes broke the cap within 10 seeds. A connection that brings no segment can keep the bucket full, so the next would have to wait a whole duration |
| Pace at a quarter of it with no credit, and have the first segment assume that much flow since the last | Chosen. It held on 20,000 random orders at each duration |
| Have clients report the bytes since their last segment | Not built. It would spare most resumes the wait, but changes the Join and every client |

I first let a Join with no earlier segment go at once. One order in 2,000 broke a short window by 15 bytes, with a burst from a
connection that had only voted. Such a Join now waits for the bytes of its Joined: 27 ms at 10 kbit/s, and 1 ms at 300.

## The cost

Thin media pays the most. These are two runs each of `duelcast load scenarios/peak-faults.toml --local --scale 0.0005`, side by side on
one machine. All four passed.

| | Before | After |
|---|---|---|
| `tap_to_display_p99_s` | 0.80, 0.79 | 0.79, 0.79 |
| `fault_hit_tap_to_display_p99_s` | 1.11, 1.44 | 0.96, 1.02 |
| `join_p99_s` | 0.49, 0.49 | 0.50, 0.49 |
| `stall_share` | 0.0025, 0.0025 | 0.0029, 0.0034 |
| `vote_ack_p99_s` | 0.31, 0.27 | 0.33, 0.32 |
| `final_p99_s` | 1.36, 1.35 | 1.39, 1.71 |
