# A match's life

Tried as a platform would use it, a battle had no picture without a running clock, no teams and no way to add time. The options below were weighed by reasoning, and only the chosen ones were built.

## The lobby is a flag

| Option | Verdict |
|---|---|
| A fifth phase in the segment's header | Released clients know four, and code compares phases by their order |
| **The phase `voting`, a stopped clock and a flag** | Chosen. Old clients show a stopped clock, and the roster already counts those who join early |

The clock has a start of its own: a cut and an age. The lobby and overtime both move it, so neither uses up the minute for which a close may wait.

A free vote in the lobby is `forbidden`. A new verdict would have been clearer, but the released JavaScript client takes an unknown one for `retry`, and would hoard taps until the start.
A gift gets `retry`, since an earlier attempt may count after the start, and a lasting refusal would invite a refund.

## Added time

From 4 s after zero the roster clears voters and stops counting newcomers, because no screen can show time again. Added time makes that false.

- An extension is refused from zero on. Otherwise every battle would have to count its late newcomers, and their Joins would wait for a commit.
- Overtime is known at creation, so only those battles count them. It begins in the very entry that would have closed, so the tie is judged on committed counts and no lane is sealed.
- Each report says whether its clearings are of the overtime. The shard voids the others, so an edge that never hears of the overtime cannot make `unheard_voters` too low.
- A platform's sign-off names the added time that it knows. Without that, the retry of a sign-off that caused the overtime would sign the overtime off too.

## The rematch

Viewers and hosts moved to the next battle at the same moment, so it opened without video. Hosts could have opened a second connection early, but that doubles a phone's upload and leaves out released clients.
Instead the host's edge copies her chunks to the next battle from zero on. The copy has the lowest rank, so any feed of her own displaces it. While she reconnects, her tile holds its last frame.

## Wrong guesses

Tokens first read the phase `lobby` too. The `watch` of 0.8.0 then stopped with an error, so only the platform reads it now.

Two tests of the stage waited in vain for a close after a change of leader. The lobby was not the cause: that rig's edges answer no calls, so a close within a minute of any loss is `forced`.

## Bars that show a lead and never shrink

Each doubling of the points added a 30th to a bar, so 35,000 against 12,000 was 50% against 45%. A bar that depends on its own points alone cannot do much better at every scale.
A share of the total would, but it shrinks. So the shard now keeps the lengths: the leader's grows with the time and her margin, and the others follow in proportion where that lets them grow.
A steady lead of that size ends at 89% against 30%. A lead that is won in the last seconds of a level battle still shows less, about 89% against 69%.

## A model-made review

It found three wrong answers by reading, and saw each on real processes and as a failing test.

| What happened | Now |
|---|---|
| A host who had left the lobby was among her team's winners, and tied with the other host after a forfeit | She cannot win unless she is seated again before the close |
| A forced close found a tie, the late gift of 100 came in overtime, and 101 beat it in an `exact` result | The result is `forced`. Leaving the overtime out would have ended the battle without that gift |
| A viewer's sign-off over HTTP for the first countdown came during added time and cleared it, so `unheard_voters` was 0 | It names the added time, as the platform's does |

Then 56 matches of teams ran on real processes through 48 kills and pauses. They had gifts sent from the lobby, racing starts, repeated extensions around zero and 0.8.0's client, and half ran in a fleet that was set to spill.
Each was `exact`, with the right points, winners and added time, and lacked no timely vote.

## What all this costs the peak

Other changes came between these commits, and runs differ by more than the 3% that were allowed. So the nodes were profiled in one run of `peak.toml` at 0.0005.
Of 130,432 samples, 620 were in lines from the commits for matches, styles, records, bans and the limit on free votes: 0.5%. That leaves out functions that those lines call and do not inline, and lines that were edited later.
