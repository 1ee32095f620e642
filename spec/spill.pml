/* A battle that spills from one lane to a second, through its close. spec/run checks it.
 *
 * A step here is a committed entry. close.pml covers how counts and confirmations travel, so here the stage takes a
 * lane's count at any time, and an answer needs only that its ID is in that count. Each vote may be sent again and
 * again, always to the first lane. A forwarded vote may arrive late, twice or never, and so may each order. A
 * leader may lose an order that it has proposed.
 *
 * Asserted: no vote is in both lanes, one answered as saved is in the final, and one answered `closed` is not.
 *
 * Each of these macros plants a bug, and must make the check fail:
 *   FORWARD_EARLY    the leader forwards once it has proposed the order
 *   REOPEN           the first lane takes new IDs again
 *   SEALED_ANSWERS   the first lane, once sealed, answers `closed` for what it lacks
 *   UNLISTED_LANE    the order leaves before the stage has committed the second lane
 */

#define BIT(vote) (1 << (vote))
#define HAS(set, vote) (((set) >> (vote)) & 1)

/* By lane: its IDs, and those that the stage has counted. */
byte ids[2], counted[2];
bool sealed[2];
bool listed, closed, proposed, spilled;
byte forwarded, told_saved, told_closed;

inline decide(lane, vote) {
  if
  :: HAS(ids[lane], vote) && HAS(counted[lane], vote) -> told_saved = told_saved | BIT(vote)
  :: !HAS(ids[lane], vote) && sealed[lane] -> told_closed = told_closed | BIT(vote)
  :: !HAS(ids[lane], vote) && !sealed[lane] -> ids[lane] = ids[lane] | BIT(vote)
  :: else
  fi
}

#if defined(FORWARD_EARLY)
#define FORWARDS (spilled || proposed)
#elif defined(SEALED_ANSWERS)
#define FORWARDS (spilled && !sealed[0])
#else
#define FORWARDS spilled
#endif

#define VOTER(vote) \
  :: d_step { FORWARDS && !HAS(ids[0], vote) -> forwarded = forwarded | BIT(vote) } \
  :: d_step { !FORWARDS || HAS(ids[0], vote) -> decide(0, vote) } \
  :: d_step { HAS(forwarded, vote) -> decide(1, vote) }

active proctype world() {
end:
  do
  VOTER(0)
  VOTER(1)
  VOTER(2)
  :: d_step { !closed -> listed = true }
#ifdef UNLISTED_LANE
  :: d_step { !spilled -> proposed = true }
#else
  :: d_step { listed && !spilled -> proposed = true }
#endif
  :: d_step { proposed -> proposed = false }
  :: d_step { proposed -> proposed = false; spilled = !sealed[0] }
#ifdef REOPEN
  :: d_step { spilled -> spilled = false }
#endif
  :: d_step { !closed -> counted[0] = ids[0] }
  :: d_step { !closed && listed -> counted[1] = ids[1] }
  :: d_step { !closed -> closed = true }
  :: d_step { closed -> sealed[0] = true; ids[0] = counted[0] }
  :: d_step { closed && listed -> sealed[1] = true; ids[1] = counted[1] }
  :: d_step {
       assert((counted[0] & counted[1]) == 0);
       assert((told_saved & ~(counted[0] | counted[1])) == 0);
       assert((told_closed & (counted[0] | counted[1])) == 0);
       /* Nobody would seal it, so its votes would get no answer. */
       assert(!closed || listed || ids[1] == 0)
     }
  od
}
