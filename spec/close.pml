/* The close that a stage decides alone, for one battle and one lane. spec/run checks it.
 *
 * Both logs are taken as reliable: a step here is a committed entry. Each vote is one point, so a position is a
 * number of IDs. Reports and confirmations may be lost at any time, either leader may be replaced, and a follower
 * may report any earlier state. Every vote may be sent again and again. A report may also be empty, which stands
 * for one about other battles of the shard.
 *
 * Asserted: a vote answered as saved is in the final, one answered `closed` is not, none is answered `closed`
 * before the close, and none that first reached the lane after the close is in the final. With ROLLBACK the lane
 * once loses its last ID, as when a majority of disks are old. That is found if the stage next hears fewer.
 *
 * With CALLS the close is timed. An edge reads votes, holds each until it has a lasting answer, and may hand it
 * back or die, which is a loss. After a loss, senders get the time to send again. Asserted: the final has every vote
 * that was read before the deadline's call.
 *
 * With VOTERS the close is timed too, and each of two votes has a voter, who taps before the close's ping. The way
 * to the edge may be cut for both, and comes back for each at any time. A voter may leave once its vote has been
 * read, and a lane may answer `retry`. The edge may die, which may cut off one voter alone, or no node may reach it for
 * a while. Asserted: the final has every tapped vote, unless its voter left and its edge died. With MINORITY one voter
 * alone may be cut off while no edge is lost. That fails, and no rule can mend it without letting one silent token
 * hold the close. The same holds for an edge that is out of reach while other voters are heard, which acts as
 * LOST_IS_DEAD does. A voter here stands for four or more, and each is in the roster. roster.pml has the count.
 *
 * VOTES (2 or 3), ENTRIES (votes sent and lane leaders replaced) and QUEUE (messages under way) bound the search.
 *
 * Each of these macros plants a bug, and must make the check fail:
 *   COUNT_AFTER_CLOSE  the stage takes counts until the lane has sealed
 *   KEEP_TAIL          a sealed lane keeps the IDs beyond the frozen position
 *   KNOWN_IS_SAVED     a retry of a known ID is answered at once
 *   CONFIRM_FIRST      a confirmation takes effect before the seal that came with it
 *   NO_CHAIN           a confirmation is taken although the one before it was lost
 *   NO_SECOND_LOOK     held answers are not checked against a seal that came meanwhile
 *   NEW_LEADER_TRUSTS  a lane's new leader takes what it inherits as confirmed
 *   NO_FLOOR           the stage confirms a count below its own without telling the lane (with ROLLBACK)
 *   SENT_IS_SETTLED    an edge's mark passes a vote that has reached its lane (with CALLS)
 *   LOSS_IS_FREE       a loss does not move the deadline (with CALLS)
 *   EDGE_VOUCHES       an edge that is well stands in for the voters (with VOTERS)
 *   NO_STRAGGLERS      the wait ends when the first voter is back (with VOTERS)
 *   PONG_IS_SETTLED    the votes that came with a late pong are not waited for (with VOTERS)
 *   ROSTER_DIES        the close forgets the voters of an edge that has died (with VOTERS)
 *   LOST_IS_DEAD       the close ends without an edge that is out of reach, though it hears no voter (with VOTERS)
 *   RETRY_DROPS        an edge drops a vote that its lane answered `retry` (with VOTERS)
 */

#define NONE 255
#define BIT(vote) (1 << (vote))
#define HAS(set, vote) (((set) >> (vote)) & 1)

/* The lane's committed state. `first[n]` is the set of its first n IDs. */
byte index = 1, size, first[VOTES + 1];
bool sealed, lost;
/* The index and size of an earlier state, which a follower still has. */
byte old_index = 1, old_size;

/* The lane's leader. `held` is the index of the entry that decided a vote's waiting answer, or 0. */
byte held[VOTES], reported = 1, accepted, confirmed;
bool changed, deferred;
byte seal_order = NONE, floor_order;

/* The stage's committed state. `counted` is the set of votes that its count stands for. */
byte position, counted;
bool closed;

/* after, index, size or NONE, and the set that the size stands for */
chan reports = [QUEUE] of { byte, byte, byte, byte };
/* after, index, position to seal at or NONE, position that the lane must have */
chan confirms = [QUEUE] of { byte, byte, byte, byte };

/* What voters did and were told. */
byte sent, late, told_saved, told_closed;
byte entries;
bool rolled_back;

/* The votes that the edge holds, those that must count, and those that it held when the deadline's call came. */
byte at_edge, timely, called_for;
/* The deadline's call has reached the edge, and there has been a loss since the deadline was set. */
bool called, loss;

/* Sets of voters: those who are cut off, have left, have answered the close's ping, and are waited for. */
#ifdef VOTERS
#define BOTH 3
byte cut_off, left, heard, awaited;
bool pinged, unreached;
#endif

#define KNOWN(vote) HAS(first[size], vote)

inline check() {
  assert((told_saved & ~counted) == 0);
  assert((told_closed & counted) == 0 && (closed || told_closed == 0));
  assert((late & counted) == 0)
}

inline decide(vote) {
  index++;
  entries++;
  if
  :: closed && !HAS(sent, vote) -> late = late | BIT(vote)
  :: else
  fi;
  sent = sent | BIT(vote);
  if
  :: lost
  :: !lost && sealed && !KNOWN(vote) -> told_closed = told_closed | BIT(vote)
#ifdef KNOWN_IS_SAVED
  :: !lost && KNOWN(vote) -> told_saved = told_saved | BIT(vote)
#else
  :: !lost && KNOWN(vote) -> held[vote] = index
#endif
  :: else -> first[size + 1] = first[size] | BIT(vote); size++; changed = true; held[vote] = index
  fi
}

#define COVERED(vote) (held[vote] <= confirmed || (!changed && confirmed >= reported))

/* An answer that is not covered leaves when its time is up, as `retry` unless the battle is sealed. */
inline release(vote) {
  if
  :: lost
#ifdef NO_SECOND_LOOK
  :: !lost && COVERED(vote) -> told_saved = told_saved | BIT(vote)
#else
  :: !lost && sealed && KNOWN(vote) -> told_saved = told_saved | BIT(vote)
  :: !lost && sealed && !KNOWN(vote) -> told_closed = told_closed | BIT(vote)
  :: !lost && !sealed && COVERED(vote) -> told_saved = told_saved | BIT(vote)
#endif
  :: else
  fi;
  held[vote] = 0
}

inline obey() {
  index++;
  if
  :: !sealed && (size < floor_order || (seal_order != NONE && size < seal_order)) -> lost = true
  :: else
  fi;
  if
  :: !sealed && !lost && seal_order != NONE ->
    sealed = true;
#ifndef KEEP_TAIL
    size = seal_order
#endif
  :: else
  fi;
  seal_order = NONE;
  floor_order = 0;
  confirmed = accepted;
  deferred = false
}

inline take_confirm() {
  confirms ? after, reach, seal_at, floor;
  if
  :: seal_at != NONE && !sealed && !lost -> seal_order = seal_at; deferred = true
  :: else
  fi;
  if
  :: floor > size && !sealed && !lost -> floor_order = floor; deferred = true
  :: else
  fi;
  if
#ifdef NO_CHAIN
  :: reach > accepted -> accepted = reach
#else
  :: after <= accepted && reach > accepted -> accepted = reach
#endif
  :: else
  fi;
  if
#ifndef CONFIRM_FIRST
  :: deferred
#endif
  :: else -> confirmed = accepted
  fi
}

inline take_report() {
  reports ? after, reach, count, ids;
  seal_at = NONE;
  if
#ifdef COUNT_AFTER_CLOSE
  :: count != NONE && !sealed && count > position -> position = count; counted = ids
#else
  :: count != NONE && !closed && count > position -> position = count; counted = ids
#endif
  :: else
  fi;
  if
  :: count != NONE && closed -> seal_at = position
#ifndef NO_FLOOR
  :: count != NONE && !closed && count < position -> floor = position
#endif
  :: else
  fi;
  if
  :: len(confirms) < QUEUE -> confirms ! after, reach, seal_at, floor
  :: else
  fi
}

inline new_lane_leader() {
  for (i : 0 .. VOTES - 1) { held[i] = 0 };
  index++;
  entries++;
  reported = index;
  changed = false;
  deferred = false;
  seal_order = NONE;
  floor_order = 0;
#ifdef NEW_LEADER_TRUSTS
  accepted = index;
#else
  accepted = 0;
#endif
  confirmed = accepted
}

inline done() {
  check();
  i = 0; after = 0; reach = 0; count = 0; ids = 0; seal_at = 0; floor = 0
}

#if defined(VOTERS)
#define MAY_SEND(vote) (HAS(at_edge, vote) && !unreached)
#elif defined(CALLS)
#define MAY_SEND(vote) HAS(at_edge, vote)
#else
#define MAY_SEND(vote) true
#endif
#ifdef SENT_IS_SETTLED
#define SETTLED ((called_for & at_edge & ~sent) == 0)
#else
#define SETTLED ((called_for & at_edge & ~told_saved) == 0)
#endif

#define READER(vote) \
  :: d_step { !HAS(at_edge, vote) -> at_edge = at_edge | BIT(vote); timely = timely | (called -> 0 : BIT(vote)) }

#ifdef PONG_IS_SETTLED
#define CALL_AGAIN skip
#else
#define CALL_AGAIN called = false; called_for = 0
#endif
#if defined(EDGE_VOUCHES)
#define ATTENDED true
#elif defined(NO_STRAGGLERS)
#define ATTENDED (heard != 0)
#else
#define ATTENDED ((awaited & ~heard) == 0)
#endif

#ifdef ROSTER_DIES
#define STRANDED 0
#else
#define STRANDED (awaited | cut_off)
#endif
/* The edge dies, which moves the deadline and its ping. These voters then find no other door. */
#define DEATH(voters) \
  :: d_step { !closed -> timely = timely & ~left; at_edge = 0; heard = 0; called = false; called_for = 0; \
       unreached = false; cut_off = cut_off | (voters & ~left); awaited = STRANDED }

/* A pong comes behind its socket's vote. A goodbye stands for one. */
#define PERSON(vote) \
  :: d_step { !pinged && !HAS(timely | left, vote) -> timely = timely | BIT(vote) } \
  :: d_step { HAS(timely & ~at_edge & ~cut_off & ~left, vote) -> at_edge = at_edge | BIT(vote) } \
  :: d_step { HAS(at_edge & ~cut_off & ~left, vote) -> left = left | BIT(vote) } \
  :: d_step { HAS(cut_off, vote) -> cut_off = cut_off & ~BIT(vote) } \
  :: d_step { pinged && !closed && !unreached && !HAS(heard | cut_off, vote) && HAS(at_edge | left | ~timely, vote) -> \
       heard = heard | BIT(vote); CALL_AGAIN }

#define VOTER(vote) \
  :: d_step { entries < ENTRIES && !rolled_back && MAY_SEND(vote) -> decide(vote); done() } \
  :: d_step { held[vote] != 0 -> release(vote); done() }

active proctype world() {
  byte i, after, reach, count, ids, seal_at, floor;
end:
  do
  VOTER(0)
  VOTER(1)
#if VOTES > 2
  VOTER(2)
#endif
#ifdef CALLS
  READER(0)
  READER(1)
  :: d_step { !called -> called = true; called_for = at_edge }
  :: d_step { at_edge != 0 && !closed -> at_edge = 0; loss = true }
#ifndef LOSS_IS_FREE
  /* The quiet time has passed, and a new deadline waits for its call. */
  :: d_step { loss -> at_edge = at_edge | timely; loss = false; called = false; called_for = 0 }
#else
  :: d_step { loss -> loss = false }
#endif
  :: d_step { !closed && called && !loss && SETTLED -> closed = true; assert((timely & ~counted) == 0) }
#elif defined(VOTERS)
  PERSON(0)
  PERSON(1)
  :: d_step { !pinged -> pinged = true }
  :: d_step { !closed && (heard | left) == 0 -> cut_off = BOTH; awaited = BOTH }
#ifdef MINORITY
  :: d_step { !closed && !HAS(left, 0) -> cut_off = cut_off | 1 }
#endif
  /* Voters whose way has worked all along answer before the deadline. */
  :: d_step { pinged && !called && !unreached && (heard | cut_off | awaited) == BOTH -> called = true; called_for = at_edge }
  DEATH(0)
  DEATH(1)
  /* Losing the edge moves the deadline too, and no mark comes until it is back. */
  :: d_step { !closed && !unreached -> unreached = true; heard = 0; called = false; called_for = 0 }
  :: d_step { unreached -> unreached = false }
#ifdef LOST_IS_DEAD
  :: d_step { !closed && unreached && pinged -> closed = true; assert((timely & ~counted) == 0) }
#endif
#ifdef RETRY_DROPS
  :: d_step { !closed && at_edge != 0 -> at_edge = 0; heard = 0; called = false; called_for = 0 }
#endif
  :: d_step { !closed && called && SETTLED && ATTENDED -> closed = true; assert((timely & ~counted) == 0) }
#else
  :: d_step { !closed -> closed = true }
#endif
  /* The stage also sends the seal unasked. */
  :: d_step { closed && !sealed && !lost -> seal_order = position }
  :: d_step { deferred || seal_order != NONE -> obey(); done() }
  /* A round of changes, a whole report by the leader, and one by a follower. */
  :: d_step { len(reports) < QUEUE && reported < index ->
       reports ! reported, index, (changed -> size : NONE), first[size]; reported = index; changed = false }
  :: d_step { len(reports) < QUEUE -> reports ! 0, index, size, first[size] }
#ifdef ROLLBACK
  /* The lost ID is gone for good, and the stage hears a whole report before any new vote. */
  :: d_step { !rolled_back && !sealed && size > 0 && len(reports) + len(confirms) == 0 ->
       rolled_back = true; size--; new_lane_leader(); done() }
  :: d_step { rolled_back && confirmed >= reported && !lost && !sealed -> assert(size >= position) }
#else
  :: d_step { !sealed -> old_index = index; old_size = size }
  :: d_step { len(reports) < QUEUE -> reports ! 0, old_index, old_size, first[old_size] }
#endif
  :: d_step { len(reports) > 0 -> take_report(); done() }
  :: d_step { len(confirms) > 0 -> take_confirm(); done() }
  :: d_step { len(reports) > 0 -> reports ? _, _, _, _ }
  :: d_step { len(confirms) > 0 -> confirms ? _, _, _, _ }
  :: d_step { entries < ENTRIES -> new_lane_leader(); done() }
  od
}
