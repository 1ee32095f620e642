# A host gets no Hold while one stage member is half cut (open)

- **Found by** the auditor, in two of nine runs of 100 s on a busy machine (seeds 810004 and 810005). The second also had two late joins, which are not traced.
- **Showed:** hosts at two edges heard nothing for their 0.9 s, though no edge had failed. In both runs a stage member that served battles had been half cut about a second before.
- **Cause,** by reading: an edge whose questions the stage has left unanswered withholds Hold, so that its hosts try another edge (`HostSession::on_quiet`). Here every edge waits for the same new leader, and none is better off.
- **Not tried:** an edge cannot tell this from its own cut without asking another member. The host keeps its connection while it tries others, so the cost is a few dials.
- **Test:** `HostsHold.ComesWhileTheirStageChangesItsLeaderTwice`, which is expected to fail. It takes about a second without an answer. In the simulator one change of leader was never that slow, in 40 plays of each of nine faults.
  With the leader and then its successor cut from the edges, hosts dialled a second edge in 24 plays of 30. The auditor's runs were not traced, so there a busy machine may have slowed a single change.

## Late joins and a viewer's silence

Of six further runs, on seeds 810004 to 810009, 810007 and 810008 failed, and no host missed a Hold. In each of their cases a node had just been cut off, and one of its upstreams failed as well.
A node that has been deaf gives a silent peer 1.5 s, so in 810007 a dead mixer was found after 1.4 s.

- **Tried:** racing an upstream that has answered since the deafness and then fallen silent. In the simulator that shortened some waits from 1.45 to 1.05 s and lengthened others, so it was left out.
- **Test:** `HardPaths.AJoinIsAnsweredInTimeByAnEdgeThatWasDeafAsItsMixerFailed`, which is expected to fail. Its joins take up to 1.7 s, where the service bar allows 1.5.
- **Viewers too:** in a model-made closing check on a busy machine, a viewer with a tap or Join open got no Hold for 0.8 to 1.2 s just after an outage, five times (auditor seeds 951925414, 1019884371 and 665552220). That is not traced, and has no test of its own.

## One slow cell silenced other cells' hosts (fixed)

An edge kept one account of all stages' answers. If one cell owed an answer while the hosts of all others happened to send nothing, it took every stage for silent, and withheld their Holds and new hosts' Ready. The auditor's `apart-slow-stage` showed that once.
Hold now goes by the host's own cell. Ready names no battle, so it is withheld only if two cells are silent, or the region's only one. `ASilentStageCell.SilencesNoIdleHostOfAnother` failed without that.
