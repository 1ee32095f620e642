# A viewer whose link is narrow and stalls gets no timely answer to a switch (open)

- **Found by** [a load run](../closing-check.md) with 1 s segments, links of half the bitrate and stalls of 9 s.
- **Showed:** 4 breaks of `switch` in 2,372 taps. They were not traced.
- **Tried:** a simulator story with those figures, eight viewers and 400 turns to tap. It kept every promise in 13 plays, so it was not kept as a test. Its links are narrow, where the load run's viewers read slowly from a full buffer.
- **With 0.11.0,** four such load runs had 1 break in 27,426 taps. The load run's stalling viewers keep their connections and read the whole backlog, as clients before 0.9.0 do.
- **Test:** `Backlog.ANarrowViewerWhoKeepsItHasEveryTapAnswered` is expected to fail. Its viewer reads slowly from a full buffer. With such a client, 3 of 30 plays of 300 s gave the load run's break. With the present client, which dials anew after a stall, none of 30 did.
