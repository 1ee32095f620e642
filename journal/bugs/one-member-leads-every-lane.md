# One tally member keeps every lane while another catches up

**Found by** a run of the largest battle on a fleet.

**How it showed.** After faults one member led every lane and could hand nothing over, as its peers were catching up by snapshot. Answers took 24 s, and the close was 30 s late.

**Cause.** A member that catches up is not fit to lead. A leader that is sending a snapshot does not give way even to a member that is fit, since its successor would begin the transfer again.

**What was considered.** Giving way all the same would spread the lanes, but would lengthen the time with one copy fewer. It would not have helped that run, where no peer was fit. A cure needs a transfer that another member can take up.
At first we changed nothing.

**Fix.** It now gives way to a fit member. The lead only moves up a fixed order, so a transfer begins again a few times at most, which is the cost. With no fit peer it still keeps every lane until the transfer ends.

**Test.** `Leftovers.AMemberThatLeadsEveryLaneHandsSomeBackWhileAnotherCatchesUp`. It shows the leader that gives way, and not the delay under load.
