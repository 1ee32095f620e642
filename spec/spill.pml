/* A battle that spills from lane to lane and comes back, through its close. spec/run checks it.
 *
 * A place is a lane in one round. The chain has four: lane 0 and lane 1 in round 0, and then both in round 1.
 * With OTHER_LANE the third is another lane of the first cell, which need not have logged any order.
 *
 * A step here is a committed entry. close.pml covers how counts and confirmations travel, so here the stage takes a
 * lane's count at any time, and an answer needs only that its ID is in that count. Each vote may be sent again and
 * again, always to the first place. A forwarded vote may arrive late, twice or never, and so may each order. A vote
 * that a leader has gathered may be applied after any order. A leader may lose an order that it has proposed.
 *
 * Asserted: no vote is in two lanes, one answered as saved is in the final, and one answered `closed` is not.
 *
 * Each of these macros plants a bug, and must make the check fail:
 *   FORWARD_EARLY    the leader forwards once it has proposed the order
 *   REOPEN           a lane that gets votes back takes those of earlier rounds again
 *   ROUND_NOT_LOGGED an entry's votes are applied in the lane's newest round
 *   SEALED_ANSWERS   a lane, once sealed, answers `closed` for what it lacks
 *   UNLISTED_LANE    the order leaves before the stage has committed the next place
 */

#define BIT(number) (1 << (number))
#define HAS(set, number) (((set) >> (number)) & 1)
#ifdef OTHER_LANE
#define LANE(place) ((place) == 3 -> 1 : (place))
#else
#define LANE(place) ((place) % 2)
#endif

/* By lane: its IDs, and those that the stage has counted. */
byte ids[3], counted[3];
/* By place: the votes that have been sent there, and those that its leader has gathered for an entry. */
byte sent[4], gathered[4];
/* A bit for each lane, and for each place. */
byte sealed, shut, proposed;
/* The last place that the stage has committed. */
byte listed;
bool closed;
byte told_saved, told_closed;

#define HOLDS(place, vote) HAS(ids[LANE(place)], vote)
#define LISTED(lane) (lane != 1 || listed > 0)

#if defined(REOPEN)
#define SHUT(place) (HAS(shut, place) && !(place == 0 && HAS(shut, 1)))
#else
#define SHUT(place) HAS(shut, place)
#endif

#if defined(FORWARD_EARLY)
#define FORWARDS(place) (SHUT(place) || HAS(proposed, place))
#elif defined(SEALED_ANSWERS)
#define FORWARDS(place) (SHUT(place) && !HAS(sealed, LANE(place)))
#else
#define FORWARDS(place) SHUT(place)
#endif

/* The vote goes back to its sender. */
#if defined(ROUND_NOT_LOGGED)
#define BOUNCES(place) HAS(shut, 2 + LANE(place))
#elif defined(SEALED_ANSWERS)
#define BOUNCES(place) FORWARDS(place)
#else
#define BOUNCES(place) SHUT(place)
#endif

inline arrive(place, vote) {
  if
  :: FORWARDS(place) && !HOLDS(place, vote) -> sent[(place + 1) % 4] = sent[(place + 1) % 4] | BIT(vote)
  :: else -> gathered[place] = gathered[place] | BIT(vote)
  fi
}

inline apply(place, vote) {
  if
  :: HOLDS(place, vote) && HAS(counted[LANE(place)], vote) -> told_saved = told_saved | BIT(vote)
  :: !HOLDS(place, vote) && !BOUNCES(place) && HAS(sealed, LANE(place)) -> told_closed = told_closed | BIT(vote)
  :: !HOLDS(place, vote) && !BOUNCES(place) && !HAS(sealed, LANE(place)) ->
     ids[LANE(place)] = ids[LANE(place)] | BIT(vote)
  :: else
  fi
}

#define VOTE(place, vote) \
  :: d_step { place == 0 || HAS(sent[place], vote) -> arrive(place, vote) } \
  :: d_step { HAS(gathered[place], vote) -> apply(place, vote) }

#ifdef UNLISTED_LANE
#define ORDERED(place) (listed >= place)
#else
#define ORDERED(place) (listed > place)
#endif

/* A lane logs its rounds' orders one after another. */
#define ORDER(place) \
  :: d_step { ORDERED(place) && !HAS(shut, place) -> proposed = proposed | BIT(place) } \
  :: d_step { HAS(proposed, place) -> proposed = proposed & ~BIT(place) } \
  :: d_step { HAS(proposed, place) && !HAS(sealed, LANE(place)) && (LANE(place) == place || HAS(shut, LANE(place))) -> \
              proposed = proposed & ~BIT(place); shut = shut | BIT(place) }

#define COUNT(lane) \
  :: d_step { !closed && LISTED(lane) -> counted[lane] = ids[lane] } \
  :: d_step { closed && LISTED(lane) -> sealed = sealed | BIT(lane); ids[lane] = counted[lane] }

#define FINAL (counted[0] | counted[1] | counted[2])

active proctype world() {
end:
  do
  VOTE(0, 0) VOTE(1, 0) VOTE(2, 0) VOTE(3, 0)
  VOTE(0, 1) VOTE(1, 1) VOTE(2, 1) VOTE(3, 1)
  ORDER(0) ORDER(1) ORDER(2)
  COUNT(0) COUNT(1) COUNT(2)
  :: d_step { !closed && listed < 3 -> listed++ }
  :: d_step { !closed -> closed = true }
  :: d_step {
       assert(counted[0] + counted[1] + counted[2] == FINAL);
       assert((told_saved & ~FINAL) == 0);
       assert((told_closed & FINAL) == 0);
       /* Nobody would seal it, so its votes would get no answer. */
       assert(!closed || LISTED(1) || ids[1] == 0)
     }
  od
}
