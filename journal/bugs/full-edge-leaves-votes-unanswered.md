# Votes at a full edge counted, but were never answered

- **Found by** a model-made test of the clients and commands.
- **Showed:** six viewers who found no room had no answer after 30 s.
- **Cause:** both clients dropped the socket at JoinRefused, just before the answers.
- **Fix:** after `overloaded` they keep it until the open votes are answered, for 1.3 s at most. Racing it at once was rejected: an edge that says Ready and then refuses would be dialled with no rest.
- **Test:** the traces "A full edge is kept" and "It is kept for 1.3 s at most".
- **Cost:** a voter leaves a full edge later, by the time of an answer.
