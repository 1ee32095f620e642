# A bar missed a lobby that was not `next` all along

- **Found by** a model-made test of the clients.
- **Showed:** 1.3 to 2.5 s of a blanked encoder, if `next` was called off or was named at the end.
- **Cause:** the bar reached one battle, from the moment at which that was named.
- **Fix:** a bar in a battle that has started holds in all her lobbies.
- **Test:** stage: `Bars/Lifting.KeepsAnEncodersBarredTimeOutOfEveryLobbyAndOfNoOtherBattle`.

A battle that is already voting still gets her until it is named, since a moderator bars her in each battle by itself.
