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

Out of reach: a removal that was never answered, and that neither the backup nor a lane has. Only the disks that were given up knew of it.
