# A test whose limit no hand-over could keep

`ASlowMember.HandsOnItsLogsThoughTheMembersAreFarApart` lags every packet by 20 ms, has a tally member hand its lanes on, and gave each vote 250 ms. It failed 4 of 40 reshuffles, on 0.11.0 too.

In 160 reshuffles a vote took 180 to 240 ms if it met no election. The slower ones, 250 to 410 ms, all met one. An election at that lag takes five one-way trips, or 100 ms, so no hand-over can fit into the 50 ms that are left.
The test passed only when no vote was in the lane at that moment.

It now gives one vote for each lane that is handed on the time for a resend, 500 ms in all, if that vote meets an election. All others keep 250 ms. A model-made review agreed that the old limit was wrong, and asked for that count. The suite's other tests, which have no lag, keep 250 ms for every vote.
Having the old leader first answer the votes that it holds would shorten the slowest, and still not meet the limit. It was not built.
