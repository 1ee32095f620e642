# Full edges keep a first vote out of an `exact` result (open)

- **Found by** a model-made review of the design.
- **Showed:** with no failure, a gift that no edge let in was `closed`, and nobody was unheard.
- **Cause:** full doors count only within a minute of a loss.
- **Tried and undone:** once any door was full in the grace, the close waited until one edge near the battle's home had turned nobody away for 4.5 s. That saved the gift.
  A model-made test then made a calm battle a minute late and `forced`, with two spectators of another battle who kept dialling full edges. It also still lost a first vote at another region's full edges.
- **Why no rule in the close will do:** a door does not learn whom it turns away. So the edges report the same for that gift and for those spectators, and only the first allows a wait. A fix needs a door that reads a request before it refuses it, which was not built.
- **Test:** `Close.HasAFirstVoteThatMeetsFullDoorsWithoutALoss` is expected to fail, and `Close.IsNotHeldUpByFullDoorsWithoutALoss` is its twin.
