# The close fixes the winners

## The problem

The picture, the player, `watch` and the example each worked out the winner as the host with the most points who was not removed. A moderator who removed her while the result showed changed the winner in all of them, but not in the webhook that had gone out.

## The design

The battle has `winners`, and everything else reads it.

- **The close or the final?** The final comes a moment after the close, or much later after a restart of the stage. A back end that closes and then removes a host would race it. So the close notes who can win, and the final picks among them. That also keeps a guest who is seated later out of a tie at 0.
- **Refusing the removal** would have been simpler, but a moderator must be able to take anybody off the air.
- **Old results** have no list, and get it by the old rule when they are read. A battle that closed before the upgrade has it fixed at its first command after.
- **Old pictures.** A battle of codec version 4 still draws by the points. Its cuts' set of removed hosts now stops changing at the close, so it keeps its winner too, and a cut's bytes stay a function of the cut.
- **Clients.** A segment's header cannot gain a field, so the player and `watch` name the winner only once they have read the battle with its final. That is one request later than before, which they made anyway. A viewer whose token has expired sees the winner only in the picture.

## Wrong guesses

- `watch` printed no winner at first if the result lasted for one segment, since the run ended before the read. It now waits for that read.
- A cut from before the close first carried the winners when it was fetched after it. The picture ignored them, but one index no longer named one cut. `Cuts.OfAnEndedBattleOutliveItsStateAndARestartOfTheCell` caught that.

## A restore could still change them

A model-made review restored a stage to before a close, with the tally away, and repeated the platform's removal of the host in front. The battle closed again as `exact`, with other winners.
It went wrong both ways: a removal from after the first close now came before the second, or one from before the first came after it.

The lanes know the answer, since a removal is answered only once they refuse that host, and a sealed lane takes no further one.
So when a stage meets a seal that it has forgotten, `RecallClose` sets the contenders: all but those whom the backup had as removed, and those whom the lanes refuse.
Ending such a battle `lost` was simpler, but removing any loser would then have cost the result. The tests are `RestoredWinners.*`.

## The seal names the winners

We first called one case out of reach: a removal that was never answered, and that neither the backup nor a lane has. That was wrong, since the stage can keep back a final that only its own disks explain.

| Option | Verdict |
|---|---|
| Bar the host after the close, and wait for that | Her votes would be answered `unknown_host` in place of `closed`, a restore would end `lost`, and each new rule would need an order of its own |
| Every final waits for a seal | It costs each final a commit of the tally, and a close by a call would no longer give its final while the tally is down |
| **The seal carries the winners, and a final waits only if the lanes could not explain them** | Chosen. It covers any rule, and an ordinary final costs nothing more |

A restored stage takes the sealed winners over, and ends the battle `lost` if it has forgotten one of them. A final that waits is 100 ms later, since a lane answers only a seal that it has logged before.

Writing the tests found two more cases. A guest without points could drop out of a tie. And with a tally that answered at once, the recall was skipped altogether: the leader asked whether the battle was in doubt before that step was applied. All earlier tests had paused the tally.

A restore to before a close that no lane has heard of still reopens the battle, as the manual says.

A further model-made review read the seal and the recall, and found no way to change a winner. It ran the stage's tests of restores, and none on real processes.
The lanes cannot know [who left a lobby](matches.md#a-model-made-review), so the final of such a battle now waits for a seal too.
