# The new headline let the counts break a tie of the listed winners

- **Found by** the project's own tests, before it was released.
- **Showed:** a view with two listed winners and unequal counts named one of them.
- **Cause:** the ranking of codec version 6 picked the best among the winners.
- **Fix:** a result names a leader only if that side is all the winners.
- **Test:** tools: `View.OnlyTheBattlesListNamesAWinner`.
- **Cost:** none.
