# A dead edge took the only record of its voters with it

- **Found by** a model-made test of the core.
- **Showed:** the machine with nginx and the home edge lost power 2 s before zero. 144 of 702 timely votes were `closed`, and the result was `exact`.
- **Cause:** the sample of voters lived in each edge's memory, and reached the stage only from zero on. An empty sample passed for an audience that is heard.
- **Fix:** edges tell the stage of their samples all along, and every member keeps them. The voters of an edge whose word has lapsed are missed until another edge hears them. No client can make an edge fail, so they need not be most of the battle's voters. An edge that no node reaches is awaited too while nobody else is heard. With others heard and under four voters of its own, it looks just like a dead one (`ReadVotes.OutlastAnEdgeThatNoNodeReaches`, expected to fail). That test was first rewritten with a warm-up, and a model-made review found that its original story still fails: a voter who has just joined is in no census yet (`ReadVotes.OutlastAnEdgeThatIsCutOffJustAfter*`). Telling sooner would only narrow that: a viewer can join an edge that is cut off already, and the stage then sees exactly what it sees when an edge without voters dies.
- **Test:** `LostEdge.*`, `ReadVotes.AtAnEdgeThatNoNodeReaches*`, and `SAMPLE_DIES` and `LOST_IS_DEAD` in `spec/close.pml`.
- **Cost:** a notice of up to 64 voters from each edge for each battle every 2.5 s, copied to each member. If a quarter of a dead edge's voters never come back, the close is a minute late and `forced`.
