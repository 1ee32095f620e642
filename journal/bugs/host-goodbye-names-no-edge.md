# A host was never told of other edges

**Found by** a model-made test of the clients.

**How it showed.** After its edges were exchanged by the manual, a host dialled the old ones for ever.

**Cause.** Only the Goodbye to a viewer with a run named other edges.

**Fix.** Every transient Goodbye to a host does, and a draining edge's to a viewer without a run.

**Test.** `Feeds.AHostThatIsSentAwayIsToldWhereToGo`.

**Cost.** None.
