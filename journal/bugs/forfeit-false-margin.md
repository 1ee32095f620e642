# After a forfeit the picture gave a false margin

- **Found by** model-made tests of the player and of the hosts' page.
- **Showed:** Ana forfeited at 900:700, and the panel said "Bo wins by 700" above those figures.
- **Cause:** the margin left out every side that cannot win, though one that forfeits keeps its card. Teams had the same mistake.
- **Fix,** from codec version 6 on: the headline uses `rank_sides`, as the bars do, with every side that has a card. It gives no margin unless the leader is ahead of them all, nor if no other side is left.
- **Test:** `Scoreboard.AMarginIsOverEverySideThatHasACard`.
- **Cost:** none beyond the codec version.
