# Whoever had waited 50 to 100 s in line went to its end

- **Found by** a model-made test of the system's limits. Of ten seats that came free, eight went to viewers who had lined up 55 s after the first.
- **Cause:** each Join gave up the ticket, and its refusal appended a new one. Clients repeat their Join to stay in line, and send one when they are hidden or shown. With each repeat a newcomer also tried another edge, whose Ready promised it no seat, and lost its socket to that.
  The line asked whether one viewer's bitrate fitted and then called five, and its first wish held up all others.
- **Fix:** a place follows from the connection's first Join alone. Room is kept for those who have been called, and each bitrate has a queue. A newcomer in a line that speaks dials only edges that are named. See [the battle that a connection keeps](../kept-battle.md).
- **Test:** `InLine.ViewersKeepTheirOrderThroughRepeatedJoinsAndHiding` and `InLine.AWishThatDoesNotFitHoldsUpNoOther`.
