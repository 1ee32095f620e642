# `end` with a late `next` was answered 200, and named nothing

**Found by** model-made tests of the API and of voting.

**How it showed.** The call came just after the battle had ended by itself.

**Cause.** `End` skipped the naming for an ended battle.

**Fix.** It always names, which passes a repeat and refuses a change as `ended`. Neither changes the state, so old entries replay alike.

**Test.** `Door.AnEndThatNamesTheNextBattleTooLateIsRefused`.

**Cost.** Such a call is now 410.
