# A lag that lost no packet delayed the close by 4.5 s

- **Found by** a run of `scenarios/blackout.toml` at 0.002, which 0.4.0 had passed. A battle closed 4.4 s late where 1 s is allowed, in three runs of three.
- **Wrong guesses:** the newest rules on silent voters, and a stalled disk. A trace showed every voter heard, and a loss at the start of the scenario's lag of 150 ms.
- **Cause:** when the delay rises at once, TCP resends packets that are only late. An edge took resends to three machines for a jam, and [a jam is a loss](known-full-link-loses-votes.md) for the close.
- **Fix:** the edge still sheds packets at the first sign, but tells the close only a second later, and only if the resends have not proved needless. The receiver's duplicate acknowledgements prove that. The loss keeps its first date, and a jam in the last second holds up no timely vote.
- **Test:** `tests/bugs/record/lag-delays-close.py` closed 2.85 s late before, and 0.03 s after. The simulator's TCP resends nothing needlessly, so it could not show this. `Jams.CountForTheClose*` shows that a real loss still counts.
- **Cost:** a busy edge reads each link's counters twice more a second.

## Still open at a lag of 220 ms

With 4,000 viewers and a lag of 220 ms that began just after one battle's zero, that battle closed 1.3 to 4 s late in five runs of five. In a traced run no cut was missed and no vote held the close. An edge reported a loss, dated 0.4 s into the lag and told 1.4 s later, and then a full door.
That suggested a jam whose resends were not proved needless in time. Two traced runs of the test below, on busy cores, showed none: the resends proved needless, and no close awaited a jam.
The stage's log named two other causes of closes up to 7 s late. The clock lost 1.2 to 4 s, and after a stop the close also awaited quiet, because an edge turned clients away.

- **Test:** `tests/bugs/record/long-lag-delays-close.py`, which is expected to fail. Its latest close was 1.6, 5.0 and 5.1 s late in three runs, and 0.04 s without the lag.
- **Tried:** [making missed cuts at once](late-closes-on-fresh-seeds.md). All four clocks then lost 4 s, and the latest close was 8.3 s late, in one run.
- **Not tried:** waiting longer for the proof on a slow link. A full link is slow too, and its jam would then be told too late for the votes that it holds up.
