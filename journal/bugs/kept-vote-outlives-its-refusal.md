# A kept vote counted after `unknown_host` or `forbidden`

*[Refusals that lanes store](refused-vote-counts.md) have replaced this fix.*

- **Found by** a model-made test of the fixes to kept votes.
- **Showed:** three votes for a guest, or with her room's tokens, were refused before she was seated. They decided the battle once a cut had healed.
- **Cause:** the cut-off edge judged its kept copies by the battle as it was after the cut.
- **Fix:** a kept vote that needs a guest is cast only if the edge's copy had her when it came, or if it came after the battle's last change.
- **Tests:** `AKeptVote.FromAGuestsRoomDoesNotCountOnceSheIsSeated` and `AFirstVote.ForAGuestCountsOnlyIfSheWasSeatedBeforeIt`.
- **Cost:** a battle does not say when a guest was seated. So if it changes again during the cut, such a vote counts only if its client sends it again. Wall clocks decide which came first.
