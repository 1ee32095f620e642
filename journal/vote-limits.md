# Limits on a token's and a battle's votes

Each connection had its own allowance, and one that resumed a run could bring 2,048 votes on top. A token that reconnected in a loop on four sockets had
200,803 votes counted in 3.6 s by release 0.2.0, against a limit of 30 a second. Nothing stopped its battle before the tally cell was full. Every other battle's
votes were then told to retry until their clocks had used up their stops, and their results were called exact.

## A token

An honest viewer can have a minute of votes open after a stop. It sends all of them each second, may take them to another edge, and has a few seconds to get them in.

| Option | Why not, or why |
|---|---|
| Move the three allowances (fresh, resent, brought by a resume) to the token | A resume still has to be rationed, and votes that come through a second edge have no resume |
| One deep bucket that every sending draws on | Resending 300 open votes empties 2,100 in 8 s, so the backlog would come in at 30 a second |
| The same, refunded unless the answer is `counted` | A vote answered `retry` may be saved, so a slow stage would lift the limit |
| One deep bucket for new IDs, and a memory of the IDs that are paid for | Chosen |

Only the last was built. The memory is one set of keyed 64-bit hashes for the whole edge, in two generations of 5 s. It keeps no answers, so a collision cannot give a wrong one,
and a connection holds no state about votes. The old allowance answered decided resends by itself. Those now go to the tally, as they already do during the outage.

The same loop now has 2,187 to 2,191 votes counted in four runs (`tests/integration/vote-limits.test.js`). Admitting a vote takes 68 to 79 ns, with 18,000 tokens and 25,000 votes a second
on a busy machine. Bulk votes do not pass through it. The price is that any token can cast 2,100 votes at once, where a fresh connection could cast 60.

## A battle

These shares are worked out for the default room of 120 million IDs. The top battle needs a little over 30.

| A battle may hold | First | Second | Third | Why not, or why |
|---|---|---|---|---|
| A third of the room | 40 | 40 | 40 | Three battles leave nothing, and a finale of 14 s is refused in an empty cell |
| The room over the number of battles | | | | Thousands of small battles leave the top one almost nothing |
| As much as is free | 60 | 30 | 15 | The top battle does not quite fit beside one runaway |
| Twice what is free | 80 | 27 | 9 | Nor here |
| Twice what is free, and half of the room | 60 | 40 | 13 | Chosen |

The leader writes each lane's part of that share into the entry, since what is free depends on other lanes, which replicas apply at different times.

At the bound, `retry` would hold the close for its 60 s and then lose the votes silently, and `rate_limited` would lose them without the wait. Closing the battle early would let one
voter end it. So the refusal is a lasting verdict, `full`. It must stay true when a copy of the vote arrives after room was freed, which is why a lane stays full for that battle.
It is held back like a count until the stage has committed it, so no voter hears it under a result called `exact`. A new outcome was chosen over a flag, because a backend that
knows only `exact` then awards nothing by mistake.

`bench/run votes throughput` gave 9.9, 10.9 and 5.5 million votes a second before the shares, and 11.5, 9.6 and 9.0 with them. The runs took turns on a 32-core machine that other
work kept at a load average of 15, so they show only that the check has no large cost.
