# A kept vote counted, but its voter never entered the roster

- **Found by** a model-made test of votes under faults.
- **Showed:** during a stage's outage, three voters sent their first votes to an edge that lacked the battle, and then lost their links. Those votes counted and their later ones did not. The result was `exact` with 0 unheard.
- **Cause:** a voter was entered when its vote came or when that was answered, and both need the battle. A kept vote is cast later, with nobody to answer.
- **The same mistake:** a socket that ended while its first vote waited for the battle was not entered either. That needs no outage.
- **Fix:** a vote that waits for its battle carries the step that enters its voter, which runs as soon as the battle is here. If its socket has ended, the voter is entered like one who voted over HTTP, under the socket's visit.
- **Tests:** the four `AVoterWhoseEdgeLacksTheBattle.*` were seen to fail.
- **Cost:** a copy of the grant for a socket's first vote. A client without a visit that comes back on another socket stays unheard, which is the safe side.
