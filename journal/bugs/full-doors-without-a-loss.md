# Full edges kept a first vote out of an `exact` result

**Fixed for edges at their limit of connections, and for the platform's addresses. Open for other connections that a door leaves unread.**

- **Found by** a model-made review of the design.
- **Showed:** with no failure, a gift that no edge let in was `closed`, and nobody was unheard.
- **Cause:** past its limit, a door refused every request, and full doors hold a close only within a minute of a loss.
- **Tried and undone:** once any door was full in the grace, the close waited until one edge near the battle's home had turned nobody away for 4.5 s. That saved the gift.
  A model-made test then made a calm battle a minute late and `forced`, with two spectators of another battle who kept dialling full edges. It also still lost a first vote at another region's full edges.
- **Fix:** the door reads first, and [refuses only the watching](../../docs/protocol.md#a-full-edge). It uses the 64 places in which it used to say 503. The close is unchanged.
  Connections that send nothing, or stay after their answer, give way to newer ones.
- **Tests:** `AFullEdge.*`. On real processes, 360 spectators dialled another region's three edges, which had room for 300. A first vote and a gift were sent there 1 s before zero. Before the fix both were `closed`, and the other host won. Now both counted, and the close came 5.3 s after zero.
- **Cost:** a racing viewer spends a turn at such an edge, as at one that has its most viewers, where it was refused at once. A browser now learns `overloaded` there, so without open votes it rests up to 8 s and not 1 s.

## The tests, with each part of the fix undone

| Undone | What failed in `AFullEdge` |
|---|---|
| The door reads requests past its limit | Seven: all but `RefusesTheWatching` and one that was then expected to fail |
| It refuses other calls, the player's files, or spectators | `RefusesTheWatching`, for each |
| A voter's socket may not watch | `TakesTheVotesBehindAJoinThatItRefuses` |
| That socket is sent on after 1.5 s | `SendsAVoterOnThoughADrainIsUndoneMeanwhile` |
| An extra connection serves one request | `TakesAFirstVoteAndAGiftOverHttp` |
| Viewers leave places for the platform, or sockets for requests | `KeepsPlacesForThePlatformAndForRequests`, for each |
| A silent connection gives way | `TakesAGiftAmongConnectionsThatSendNothing` |
| An answered one does | `TakesAGiftAmongRefusedClientsThatNeverHangUp` |

## What a model-made test of the fix found

We had reasoned that nobody could hold a close this way, and that regions made no difference. Both were wrong.

- **Five such voters forced a calm close** behind a proxy. Their clients drop the socket without Leave, which passed for a broken one. It now counts as closed, so they are unheard and not awaited (`record/full-edge-voters-force-the-close.mjs`).
- **Viewers stayed dark for minutes in a full region** after their edge died. A client goes abroad once four sockets have not opened, and these opened. The refusal now names an edge with room, or one abroad (`regions/full-region-keeps-its-viewers-dark.mjs`).

## What is left

A door still leaves a connection unread if it [rations them for lack of CPU](../overload.md), or if all 64 places hold requests that are under way. It refuses a viewer's socket while [32 other tokens](one-token-shuts-voters-out.md) have a place.
Each try of a voter then gets in only by chance. No door can read all, since reading costs time and clients can dial without bound.
An unread connection looks the same for a gift and for another battle's spectator, so a close that waits for the first can be forced by the second. Nor may it count the second as unheard.

`Close.HasAFirstVoteThatMeetsFullDoorsWithoutALoss` is expected to fail, and `Close.IsNotHeldUpByFullDoorsWithoutALoss` is its twin.
No rule of any node can pass both. The twin's second story has the same seed and the same events until the gift arrives, 4 s after the scheduled close. It has no spell, so its close must come within 1 s, and by then no node can tell the two apart.

The [waiting line](../waiting-line.md) makes shut doors rarer, and a close now waits for requests on connections that an edge has accepted. A back end that keeps its connections open therefore passes no door.

## The platform's addresses

A back end that had to dial met four things that viewers can fill: the gate's ration, the kernel's queue, the line for handshakes, and the 64 places. Letting it past the gate alone would have left three.
So the port has a second listener, to which the kernel steers the platform's addresses. Their connections are accepted and read at once, and past the limit they displace a viewer's request.

| Which addresses | |
|---|---|
| A setting lists them | Nobody would keep it up to date |
| Any that has shown the key | A proxy would bring the whole crowd past the gate |
| The same, until a viewer's token comes from it | A back end that also records, or checks health, would lose its pass |
| **Those from which most connections have lately begun with the key** | Chosen. It needs no clock. A proxy, or a stranger who inherits the address, loses it after 32 connections at most |

Connections count, and not requests, since one connection with many gifts would vouch for a proxy. An edge knows 128 addresses, which keeps the kernel's filter near 1,200 instructions.

- **Tests:** `ATrustedAddress.*` and `AFullEdge.TakesAGiftAmongOthersRequestsThatAreUnderWay`, on real sockets.
- **Still open:** an address that has not called that edge since its start, and a back end that shares a proxy with the viewers. Those are covered only by `await_sign_off`, and by open connections.
