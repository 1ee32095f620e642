# How a client knows a picture's age

## The problem

An edge starts no picture that is over 1.5 s old, but a queue behind it may hold one for any time. A client knew only how late a picture was against earlier ones, whose own age may have been 2 s.
It could not drop all that seemed late either, or a path that had grown longer would show none. So it dropped the first, and [showed the rest](bugs/queued-picture-is-stale.md).

## The options

| Option | Outcome |
|---|---|
| Drop every picture that is 2 s late | Not built. It keeps a picture of 1.5 + 1.9 s, and shows nothing after a step of the client's clock |
| Compare `cut_ms` with the client's wall clock | Not built. Phones' clocks are off by seconds |
| Bound each age by the edge's 1.5 s and the time since the Join | Not built. A young first picture would then leave only 1.4 s for all later ones, and a lag would cost pictures that are fresh |
| Put the first segment's age into Joined | Not built. A resume often begins with bridges, whose dates are rough, and a wrong date could then never be mended |
| **A message before the first picture after each Join says until when that is fresh** | Built |

The edge counts from when it read the Join, less half the least round trip, and the client from when it sent it. So a queue on the way down counts in full, and one on the way up makes pictures seem older until the next Join.
Later pictures follow by their `cut_ms`. There is no allowance for drift: a clock that makes them seem old costs one Join, which dates them anew.

60 viewers whose links changed speed and delay every 3 s, for a minute:

| Segments | Pictures before, and those over 3 s old | The oldest | After | The oldest |
|---|---|---|---|---|
| 250 ms | 10,071 and 10 | 3.67 s | 10,045 and 0 | 2.95 s |
| 500 ms | 4,308 and 1 | 3.08 s | 4,323 and 0 | 2.76 s |
| 1 s | 1,687 and 0 | 2.89 s | 1,669 and 0 | 2.85 s |

A link that only narrows, to any of 30 speeds, or whose delay only grows, showed no stale bar before either. Reports keep the edge from filling it.

The message has 5 bytes. At 10 kbit/s that made a resumed run's second picture too old in 9 plays of 12, so a first picture must now be 15 ms younger.

## Ages between nodes

A node cannot tell a new link's slow answer from a slow question, and [assumed](cut-ages.md#clocks-that-do-not-keep-time) up to 0.6 s in the picture's favour. Four such links with a queue of 250 ms each hid a whole second.
A smaller allowance for each link would make pictures seem old in a lag, where both ways are slow and the guess is right. So each node passes on how much of its date is unproven, and only what exceeds 0.6 s in all counts as age.
It asks again every 5 s while over 50 ms are unproven.

The stage's own log is outside that sum. Its members' links last, so their quickest messages bound the error.
