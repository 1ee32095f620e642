# Part of a chunk earned no Receipt

**Found by** a model-made test of the API.

**How it showed.** A host on a slow uplink took its edge for deaf, and dialled again and again.

**Cause.** The session's wrapper did not pass `on_part` on.

**Fix.** Both wrappers derive from one class that passes every call on.

**Test.** `OpenSockets.PartOfAChunkEarnsAReceipt`.

**Cost.** None.
