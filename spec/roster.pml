/* A roster's count of unheard voters is never too low, whenever the close comes. See src/stage/state/roster.h.
 *
 * Visits and passes tie no two phones together, so what holds for one phone holds for their sum. It watches as a
 * spectator or a voter, signs in and out, taps once, and may hold that vote back or give it up. It moves with or without
 * its pass, leaves and joins a second time. Each socket is at another edge, which gives it a number.
 * A proxy answers pings and closes its sockets. The phone's countdown may run out while the stage's clock has stopped.
 * An edge refuses votes, reports late or never, and dies. Overtime may come.
 * A socket that enters counts at once here. tests/sim/offered_votes_test.cpp plays the orders in which a real one may not.
 * The log has every number's visit here, since one that it lacks clears nothing. The wait is left out, since the count
 * must hold at every moment.
 *
 * Each of these planted bugs must fail:
 *   JOIN_NOT_HELD          a Join is answered before the log has its number
 *   SIGN_IN_NOT_HELD       so is a spectator's new token
 *   CLOSE_FRAME_CLEARS     a close frame counts as leaving, though a mover or a proxy sends one too
 *   PONG_CLEARS            a pong counts as the phone's word, though a proxy can send it
 *   CLEARS_BEFORE_SETTLED  a clearing is reported while the edge still holds the vote
 *   IGNORES_REFUSALS       a voter is cleared while its vote stands refused
 *   LEAVES_WITH_A_VOTE     the phone says that it is done while it holds its vote back
 *   FORGETS_A_VOTE         or once it has given that vote up
 *   KEEPS_ITS_VISIT        a second Join has the visit that has left
 *   EARLY_SIGN_OFF         a sign-off counts before the stage's zero
 *   KEEPS_ITS_NUMBER       a mover with a pass gets no new number, and both edges report on the old one
 *   MOVES_IN_TWO_ENTRIES   the log gives a pass's number up before it has the new one
 *   WITHDRAWS_A_MOVER      a number that took a pass's place is withdrawn, as a fresh Join's is if it was never served
 *   SIGN_OUT_CLEARS_ALL    a sign-out clears the visit's other numbers
 *   LATE_HEARD_COUNTS      the log takes a sign-off from before overtime after that has begun
 */
#define SOCKETS 3
#define NONE SOCKETS

mtype = { unused, open, signed_out, signed_off, left, withdrawn };

/* No screen shows time any more. Before that, the phone's own countdown may be out for a while. */
bool zero, seems_out, overtime;
bool watching, voter, may_tap, tapped, sent, refused, counted, given_up;
/* Its socket, and whether the edge may take that one's number back. */
byte here = NONE, sockets, visit, pass = NONE;
bool unserved;

/* By number: what its edge knows, and what the log has. */
mtype state[SOCKETS] = unused, logged[SOCKETS] = unused;
byte visit_of[SOCKETS], takes_over[SOCKETS] = NONE;
bool held[SOCKETS], in_overtime[SOCKETS], passed_on[SOCKETS];

#ifdef SIGN_OUT_CLEARS_ALL
#define HAS_WORD(s) (logged[s] == signed_off || logged[s] == left || logged[s] == signed_out)
#else
#define HAS_WORD(s) (logged[s] == signed_off || logged[s] == left)
#endif
#define CLEARS(s, n) (HAS_WORD(s) && visit_of[s] == visit_of[n])
#define OPEN(n) (logged[n] == open && !passed_on[n] && !CLEARS(0, n) && !CLEARS(1, n) && !CLEARS(2, n))
#define UNHEARD (OPEN(0) || OPEN(1) || OPEN(2))
#define LACKS (tapped && !counted)

#ifdef IGNORES_REFUSALS
#define CLEAN true
#else
/* The phone says when all its votes are answered, at whichever edge. */
#define CLEAN (!refused || counted)
#endif
#ifdef CLEARS_BEFORE_SETTLED
#define SETTLED(n) true
#else
#define SETTLED(n) (!held[n])
#endif
/* An Echo or a Leave comes behind the votes on its socket. */
#ifdef LEAVES_WITH_A_VOTE
#define DRAINED (here != NONE)
#elif defined(FORGETS_A_VOTE)
#define DRAINED (here != NONE && (!LACKS || sent || refused || given_up))
#else
#define DRAINED (here != NONE && !given_up && (!LACKS || sent || refused))
#endif
#ifdef EARLY_SIGN_OFF
#define OVER (zero || seems_out)
#else
#define OVER zero
#endif

inline clear(how) {
  if
  :: state[here] != unused && CLEAN -> state[here] = how; in_overtime[here] = overtime; unserved = false
  :: else
  fi
}
inline dial() {
  here = sockets; sockets++; visit_of[here] = visit;
  if :: voter -> state[here] = open :: else fi
}
inline drop() {
  if :: unserved && state[here] == open -> state[here] = withdrawn :: else fi;
  here = NONE; sent = false; refused = false; unserved = false
}

active proctype Phone() {
  do
  :: atomic { !watching && !zero && sockets < SOCKETS -> watching = true; dial(); unserved = true;
#ifdef JOIN_NOT_HELD
       may_tap = voter
#endif
     }
  :: atomic { !voter -> voter = true;
       if :: here != NONE -> state[here] = open :: else fi;
#ifdef SIGN_IN_NOT_HELD
       may_tap = watching
#endif
     }
  :: atomic { voter && here != NONE && state[here] == open && !LACKS ->
       voter = false; may_tap = false; clear(signed_out) }
  /* Its Join or its new token is answered, with a pass. */
  :: atomic { voter && here != NONE && state[here] == open && logged[here] == open ->
       may_tap = true; pass = here; unserved = false }
  :: atomic { may_tap && !zero && !seems_out && !tapped -> tapped = true }
  :: atomic { LACKS && !given_up -> given_up = true }
  :: atomic { here != NONE && LACKS && !sent && !given_up ->
       if
       :: sent = true; refused = false; held[here] = true
       :: refused = true
       fi }
  :: atomic { DRAINED && OVER -> clear(signed_off) }
  :: atomic { DRAINED -> clear(left); drop(); watching = false; may_tap = false; pass = NONE;
#ifndef KEEPS_ITS_VISIT
       visit++
#endif
     }
  :: atomic { watching && here == NONE && sockets < SOCKETS -> dial();
       if
       :: voter && pass != NONE ->
#ifdef WITHDRAWS_A_MOVER
          takes_over[here] = pass; unserved = true
#else
          takes_over[here] = pass
#endif
       :: skip
       fi }
  od
}

active proctype Proxy() {
  do
  :: atomic { here != NONE ->
#ifdef CLOSE_FRAME_CLEARS
       clear(left);
#endif
       drop() }
#ifdef PONG_CLEARS
  :: atomic { here != NONE && zero -> clear(signed_off) }
#endif
  od
}

/* An edge that dies just takes no further step. */
proctype Edge(byte n) {
  do
  :: atomic { held[n] -> held[n] = false; counted = true }
  /* One entry of the log. */
  :: atomic { state[n] != unused ->
       if
       :: state[n] == open || !SETTLED(n) -> logged[n] = open
#ifndef LATE_HEARD_COUNTS
       :: state[n] == signed_off && SETTLED(n) && in_overtime[n] != overtime -> logged[n] = open
#endif
       :: else -> logged[n] = state[n]
       fi;
#ifdef KEEPS_ITS_NUMBER
       if :: takes_over[n] != NONE -> passed_on[n] = true; logged[takes_over[n]] = logged[n] :: else fi }
#else
       if :: takes_over[n] != NONE -> passed_on[takes_over[n]] = true :: else fi }
#endif
#ifdef MOVES_IN_TWO_ENTRIES
  :: atomic { takes_over[n] != NONE -> passed_on[takes_over[n]] = true }
#endif
  od
}

inline reopen(n) { if :: logged[n] == signed_off || logged[n] == signed_out -> logged[n] = open :: else fi }

init {
  atomic { run Edge(0); run Edge(1); run Edge(2) }
  do
  :: zero = true
  :: seems_out = !seems_out
  :: atomic { zero && !overtime -> overtime = true; zero = false; reopen(0); reopen(1); reopen(2) }
  :: assert(UNHEARD || !LACKS)
  od
}
