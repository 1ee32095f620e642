# A tie got no overtime after a loss of power

- **Found by** a model-made test of upkeep.
- **Showed:** both hosts won at 100:100.
- **Cause:** the stage was back before the tally, and a forced close with unheard lanes closed for good.
- **Fix:** a battle that may have overtime is not closed until its lanes are heard.
- **Test:** `OwnWord.OfTheLanesIsAwaitedBeforeATieIsJudged`.
- **Cost:** that close can be over 65 s late. Its final had to wait for the lanes anyway.
