# A voter lingers at edges that are cut off

- **Found by** the checker's case `wide-cuts`, with seed 908.
- **How it showed:** a viewer tried cut-off edges for 11 s, and its 9 timely votes missed the final.
- **Cause:** the turn of an edge that opens but is not Ready doubled up to 8 s, even with votes open. And an edge that has yet to notice that it is cut off says Ready, which costs the voter 1.3 to 1.6 s.
- **Fix:** with open votes, such a turn lasts 0.6 s at most until every edge has had one. With five edges of six cut off, 4 of 40 simulated voters then need over 4.5 s, against 8.
- **Test:** the last trace of `tests/conformance/voting.txt`. `CutEdges.AVoterFindsTheOneThatWorksWhileACloseWouldWait` has the whole story.
- **Cost:** the first round of dials comes sooner.
- **Tried and undone:** after a move, sending open votes on round the other edges until a segment or a verdict came. All 40 voters were then in time. But after a hiccup on links that were two thirds full,
  4 of 120 simulated fleets did not come to rest, against none. Doing it only while handshakes were quick left 2 of 120.
- **Also tried and undone:** an edge that had heard no other machine for 0.35 s knocked at its neighbours, and held Ready back for as long. The test still failed, and we did not trace why.
- **Traced since:** all four slow voters come from the one-way cut, in which edges still hear the others. So a rule that goes by what an edge hears cannot help.
  Such an edge says Ready, and loses the voter only 1.6 s later, which is the time that a Join may wait for the stage. The client then takes the next edge that opens without awaiting its Ready, and bears a further 1.3 s of silence. The slowest needed 7.1 s.
- **Built and undone:** an edge said Ready only once a relay on another machine had answered a fresh ping. The slowest simulated voter then needed 3.1 s, against 5.6 s, and the test passed.
  A model-made test on real processes found worse bugs. Where the only such relay was on a lossy machine, viewers went back to that machine, and their longest gap was over 4.2 s in 3 of 8 rounds, against at most 2.1 s.
  Where both such relays were dead, the pings made a healthy edge take itself for deaf. Viewers then waited over 4.2 s in 13 of 13 runs, against 1 of 8.
- **Tried and left out:** a client with open votes that races a first connection which has not said Ready within 0.4 s. It brought the slowest voter to 4.6 s, which is still too late.

## The fix

No edge can know in time that it is mute, so the voter must not wait for it. After a resume with open votes, the new edge has 0.6 s to bring Joined or a verdict. The votes then go round the edges that have had no turn, on the second socket, and the first stays.
It differs from the attempt that was undone by those 0.6 s, in which a working edge nearly always answers, and by ending after one round. Leaving the first for a second that is Ready was weighed and not built: it would give up every cold join on a long path.

The test holds in 20 of 20 reshuffles, which are 800 voters, and failed in 10 of 10 before.
`FullLinks.ComeToRestAfterAHiccup` failed in 1 of 15 reshuffles of eight fleets, both with the fix and without.
