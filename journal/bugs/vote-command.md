# `vote` misread points, and its exit hid what had happened

- **Found by** a model-made test of the clients and commands.
- **Showed:** `--points 0100` gave 64. A gift whose ID had counted otherwise exited 0. An interrupted gift counted, and its ID was shown nowhere.
- **Cause:** CLI11 reads whole numbers in base 0. The answer was compared only for printing. Only transient refusals gave the ID.
- **Fix:** every whole-number option is decimal. Another host or other points exit 1. Any failure after an attempt gives the ID. An empty `--id` is refused.
- **Test:** `Commands.AGiftIsDecimalAndSucceedsOnlyIfItIsInTheTally` and `AnInterruptedVoteGivesItsId`.
- **Cost:** scripts see the new exit status.
