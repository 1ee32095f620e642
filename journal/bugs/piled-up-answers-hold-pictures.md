# Answers that had piled up in a stall held the next pictures back

- **Found by** seeds 22003837 and 22004887.
- **Showed:** a viewer that had not read for 50 s joined the next battle, got one picture, and then bridges for over 2 s.
- **Cause:** the edge charged the bitrate cap with all the small messages behind the last segment, as if they had arrived with it. Those of 50 s take 3 s to pay for, though the cap leaves a viewer's own stall out.
- **Fix:** they are charged 0.3 s at most.
- **Test:** `SeedFinds.AViewerWhoJoinsAnotherBattleJustAfterItsStallDoesNotStallThere`. Without the fix, the second picture follows the first after 2.9 s.
- **Cost:** none.
