# Full edges kept a first vote out of an `exact` result

- **Found by** a model-made review of the design.
- **Showed:** with no failure, a gift that no edge let in was `closed`, and nobody was unheard.
- **Cause:** full doors counted only within a minute of a loss.
- **Fix:** once any door is full in the grace, the close asks the edges near the battle's home. It waits until one of them has turned nobody away for 4.5 s.
- **Test:** `Close.HasAFirstVoteThatMeetsFullDoorsWithoutALoss`, and `Close.IsNotHeldUpByFullDoorsWithoutALossWhileOneIsOpen` for the limit.
- **Cost:** a door does not learn whom it turns away. So while all those edges are full, every battle there closes late, and after a minute as `forced`.
