# A late take-down was answered 200, and did nothing

**Found by** model-made tests of the API and of the media path.

**How it showed.** 20 s after the end, `taken_down` stayed false, and bridges with the hosts' names were served for the rest of 2 minutes.

**Cause.** A settled result never changes, so the command was dropped. Its reel lives 105 s longer.

**Fix.** Every take-down goes through the log and drops the reel, also for a retired battle. One that cannot be recorded is answered `ended`. Streams drop their cache at that refusal. An ended battle's segments and playlist are served only once a source has answered, since edges' copies hear no more of it. Settling later was no option, as it delays every snapshot.

**Test.** `Door.ATakeDownThatCannotBeRecordedStillWithdrawsEverything`.

**Cost.** Such a call is now 410, and `taken_down` stays false. An ended battle's playlist costs one bridge, and is 410 after 2 minutes.

A model-made test of this fix found two gaps. Mixers that were cut from the stage missed the take-down, so they now drop an ended battle that no member serves (`Door.MixersThatCouldMissATakeDownServeNoEndedBattle`). A restart kept an ended battle's reel for 2 more minutes, which now count from its last cut (`Commands.ARestartBringsBackNoCutsOfABattleThatEndedLongAgo`).
