# The player, `watch` and the bracket crowned a removed host

- **Found by** a model-made test of the pages and the clients.
- **Showed:** with an expired token the player said "Ana wins" under a picture that crowned Bo. The example bracket seated her in the final.
- **Cause:** the player and `watch` took removals from a copy of the battle of any age. The example ignored `removed`.
- **Fix:** a removed host has no seat, so a seated leader is certain. If the leader has no seat and the copy is older than the segment, no winner is named. The example filters. A header field for the winner was rejected, since it changes segments' bytes. An inexact result says "is ahead", as the picture does.
- **Test:** `page.test.js` ("a removed host is not named"), `View.AnOldCopyNamesNoWinnerWhoMayHaveBeenRemoved`, and the bracket in `backend.test.js`.
- **Cost:** in that case the line says only "Voting has closed" until the battle can be read.
