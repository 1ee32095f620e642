# A voter whom full edges turn away counts as unheard

**Fixed by [the waiting line](../waiting-line.md),** in which the viewer keeps a socket for its Leave. One who gets no place in it is still unheard, but has had no picture, so no app offers it a vote.

- **Found by** a model-made test of full edges.
- **Showed:** with no fault, viewers joined at edges that were at their limit of connections, voted and left. Every vote counted, but 99 of 102 voters were unheard, and 108 of 111 in a second run. Of clients that only voted, none was.
- **Cause:** the vote enters the visit in the roster. The Join is refused as `overloaded`, so the client drops the socket once its votes are answered, as the protocol says. It sends no Leave, since it still wants to watch.
  When the viewer goes, the client is resting between dials, and has no socket for its Leave. An edge that has its most viewers has the same effect.
- **Tests:** `TurnedAway.AVoterWhoThenLeavesIsHeard` failed. `TurnedAway.AVoterWhoseNextVoteReachesNoEdgeIsUnheard` is its twin.

## Why no edge can mend it

In the twin, the viewer taps again and that vote reaches no edge. Edges get the same messages in both tests, and the second voter must be unheard.
So any rule that clears the first states too few for the second. That rules out clearing at the answer, at the socket's end, or by a Probe before the answer. The client must say that it has left.

## Tried, and left out

A copy of the JavaScript client sent `sign-off?visit=socket-N` whenever it left with no open socket and with all votes answered, as it does in Firefox. A full edge serves that call.
In one run on real processes, 0 of 111 voters were then unheard, against 108 of 111 without it.

It was not tested further, and reading shows what it lacks:

- It ends the visit whether or not the call arrives. A client mostly lacks a socket because its edge is dead, and today it keeps its visit then, which a later socket can clear. So the call should follow only a refusal as `overloaded`.
- A viewer who stays, and is resting between dials at the close, is not helped.
- The protocol's rules and the C++ client would have to follow.
