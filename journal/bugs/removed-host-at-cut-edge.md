# A removed host could still watch

**Found by** a model-made test of the API, and a model-made review.

**How it showed.** At an edge that was cut off from the stage her token opened the battle. Anywhere, the signed HLS address that it had given her still played, and her open run went on.

**Cause.** An old copy was trusted to say yes, which stopped being true when hosts could be removed. All tokens gave one signature.

**Fix.** The stage confirms each use of a host's grant. A host's signature names the host, and is judged in the same way. Her run ends with `forbidden` when its edge hears of the removal.

**Test.** `Door.AnEdgeThatCannotAskTheStageLetsNoHostIn` and `Door.ARemovalEndsTheHostsRunAndHlsAddresses`.

**Cost.** A host's read, Join or tap waits for a read through the log, of which an edge makes ten a second for a battle at most. It is `unavailable` while the stage is. Hosts' HLS segments are cached apart.

A model-made test of this fix kept a run open by sending NewToken first. The run now remembers whose token opened it.

A run that was open at an edge which got segments but no news went on. Each segment carries the battle's version, so a host's run now sends none that is newer than its edge's copy. If the news stays away, the edge
falls silent and her client goes to another. Asking the stage every second would have cost a read through the log for each watching host, and still left that second.
`Authority.ARemovedHostSeesNoMoreAtAnEdgeThatMissedIt` shows it. After any change, all hosts' views at such an edge stall until they have moved.
