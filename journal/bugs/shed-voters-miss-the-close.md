# Viewers that slow edges handed to each other lost timely votes

- **Found by** a model-made load run in which all edges turn short of CPU at once, 17 s before a timed close. 1 to 7 timely votes missed the final in about every second run.
- **Cause:** an edge sent viewers to neighbours that had just offered room. Those then refused resumes and ignored most new connections, so the viewers kept their votes. The close heeded full doors only after a loss.
- **Fix,** in three parts:
  1. An edge keeps its word. It admits a client that it told Ready, and a neighbour announces the viewers that it sends, which opens the door for 4.5 s.
  2. An edge whose door is rationed offers no room.
  3. For a minute after an edge has handed viewers on or refused resumes, the close waits while a door turns clients away and the roster has an unheard voter.
- **What each gained,** with edges at 0.4 of their calm CPU: with the first alone, two runs lost 3 and 10 votes, since the open door let in the waiting crowd too. With the first two, one run lost none and another one, and that voter was not traced. So the first two only make the wait rare, and the third is the cure.
- **Weighed, not built:** counting every Goodbye as a loss would make each close after a hand-over up to 4.5 s late. Keeping the old socket until the new one works needs new clients.
- **Cost:** a real audience always has some unheard voters. So a close in a fleet that is turning clients away, within a minute of an overload, waits until the doors open, for up to 60 s.
- **Tests:** `ShortEdges.TakeTheViewersForWhomTheyHaveOfferedRoom` and `ShortEdges.LoseNoVoteOfAViewerWhomTheyHaveHandedOn`.
