# A result with a damaged sequence was never mended

- **Found by** a model-made reading, and shown by a test of the store.
- **Showed:** a result outlives later ones, as when it waits for the webhook, so it is below the store's floor. Its `sequence` column is damaged. The other members' copies are refused, and the row stays unreadable.
  The damaged value does not matter, and a row from above the floor was always mended.
- **Cause:** below the floor, a copy had to have the row's sequence, so that [a dropped battle with that ID](mended-with-a-dropped-battle.md) cannot take its place.
- **Fix:** a copy is also taken if its sequence makes the row's checksum right.
- **Tests:** `FiveResults.OneWithAChangedSequenceIsMendedOnEitherSideOfTheFloor` fails without it. `FiveResults.OneBelowTheFloorIsNotMendedWithADroppedBattleOfItsId` holds the older rule.
- **Cost:** none.
- **Beyond it:** such a row stays damaged on that member if its sequence and another of its columns are both damaged. The others still give the result.
