# A host gets no Hold while one stage member is half cut (open)

- **Found by** the auditor, in two of nine runs of 100 s on a busy machine (seeds 810004 and 810005). The second also had two late joins, which are not traced.
- **Showed:** hosts at two edges heard nothing for their 0.9 s, though no edge had failed. In both runs a stage member that served battles had been half cut about a second before.
- **Cause,** by reading: an edge whose questions the stage has left unanswered withholds Hold, so that its hosts try another edge (`HostSession::on_quiet`). Here every edge waits for the same new leader, and none is better off.
- **Not tried:** an edge cannot tell this from its own cut without asking another member. The host keeps its connection while it tries others, so the cost is a few dials.
