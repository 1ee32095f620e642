# An enrolled voter lost a timely vote at full doors, with no loss or overload

- **Found by** a model-made reading of the code and the journal.
- **Showed:** in the simulator, a voter's connection broke before zero while all doors turned clients away. The close came on time, without its votes.
- **Cause:** most doors being shut held a close only within a minute of a loss or an overload.
- **Fix:** it also does so while any voter is unheard, for 55 s. The result is then `exact`, so dialling spectators cannot force it. [A first gift](full-doors-without-a-loss.md) is in no roster, and still needs `await_sign_off`.
- **Test:** sim: `Close.HasTheVoteOfAnEnrolledVoterWhoMeetsFullDoorsWithoutALoss`, `Close.IsNotForcedByFullDoorsWithoutALoss`. `Close.IsNotHeldUpByFullDoorsForAVoterWhoHasGone` demands a punctual close in a story that looks the same, and is now expected to fail.
- **Cost:** while two thirds of a neighbourhood's doors are shut, a voter who has only gone holds the close too.
