# A phone's clock step during an outage ended its voting early

- **Found by** a model-made test of the pages.
- **Showed:** a phone was offline for 4 s, and its clock was set 60 s forward meanwhile. Back at live, its page said "Time is up" and took no votes, with 39 s left.
- **Cause:** a page cannot tell a step from a sleep until pictures come. It took any bridge for proof of a sleep, but an outage brings bridges too.
- **Fix:** a bridge proves nothing. Once pictures have kept coming, whatever of the doubtful time still makes them late is taken back.
- **Test:** `tests/bugs/pages/clock-step-in-outage-ends-voting.mjs`, which failed before the fix.
- **Cost:** after a real sleep, the countdown runs from the first live pictures' arrival, as after a join.
