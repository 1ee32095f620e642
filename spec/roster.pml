/* A roster's count of unheard voters is never too low, whenever the close comes. See src/stage/state/roster.h.
 *
 * One phone uses two edges. Visits tie no two phones together, so what holds for one holds for their sum. It watches
 * as a spectator or a voter, signs in, taps once, and may hold that vote back or give it up. It moves, leaves and joins a second time.
 * A proxy answers pings and closes its sockets. The phone's countdown may run out while the stage's clock has stopped.
 * An edge refuses votes, reports late or never, and dies. The log may drop a visit.
 * The wait is left out, since the count must hold at every moment.
 *
 * Each of these planted bugs must fail:
 *   JOIN_NOT_HELD          a Join is answered before the log has its run
 *   SIGN_IN_NOT_HELD       so is a spectator's new token
 *   CLOSE_FRAME_CLEARS     a close frame counts as leaving, though a mover or a proxy sends one too
 *   PONG_CLEARS            a pong counts as the phone's word, though a proxy can send it
 *   CLEARS_BEFORE_SETTLED  a clearing is reported while the edge still holds the vote
 *   IGNORES_REFUSALS       a voter is cleared while its vote stands refused
 *   LEAVES_WITH_A_VOTE     the phone says that it is done while it holds its vote back
 *   FORGETS_A_VOTE         or once it has given that vote up
 *   KEEPS_ITS_VISIT        a second Join has the visit that has left
 *   EARLY_SIGN_OFF         a sign-off counts before the stage's zero
 */
#define NONE 2
/* A run is a visit at an edge. */
#define HERE (2 * visit + edge)

/* No screen shows time any more. Before that, the phone's own countdown may be out for a while. */
bool zero, seems_out;
bool watching, voter, may_tap, tapped, sent, refused, counted, given_up;
byte edge = NONE, visit, joins, moves;

/* By run: what its edge knows, and what the log has. */
bool held[4], begun[4], done[4];
bool logged[4], cleared[4], dropped[4];

#define OPEN(r) (logged[r] && !cleared[r] && (dropped[r] || dropped[(r) ^ 1] || !cleared[(r) ^ 1]))
#define UNHEARD (OPEN(0) || OPEN(1) || OPEN(2) || OPEN(3))
#define LACKS (tapped && !counted)

#ifdef IGNORES_REFUSALS
#define CLEAN true
#else
/* The phone says when all its votes are answered, at whichever edge. */
#define CLEAN (!refused || counted)
#endif
#ifdef CLEARS_BEFORE_SETTLED
#define SETTLED(r) true
#else
#define SETTLED(r) (!held[r])
#endif
/* An Echo or a Leave comes behind the votes on its socket. */
#ifdef LEAVES_WITH_A_VOTE
#define DRAINED (edge != NONE)
#elif defined(FORGETS_A_VOTE)
#define DRAINED (edge != NONE && (!LACKS || sent || refused || given_up))
#else
#define DRAINED (edge != NONE && !given_up && (!LACKS || sent || refused))
#endif
#ifdef EARLY_SIGN_OFF
#define OVER (zero || seems_out)
#else
#define OVER zero
#endif

inline clear() { done[HERE] = done[HERE] || (begun[HERE] && CLEAN) }
inline dial() { if :: edge = 0 :: edge = 1 fi; begun[HERE] = begun[HERE] || voter }
inline drop() { edge = NONE; sent = false; refused = false }

active proctype Phone() {
  do
  :: atomic { !watching && !zero && joins < 2 -> joins++; watching = true; dial();
#ifdef JOIN_NOT_HELD
       may_tap = voter
#endif
     }
  :: atomic { !voter -> voter = true;
       if :: edge != NONE -> begun[HERE] = true :: else fi;
#ifdef SIGN_IN_NOT_HELD
       may_tap = watching
#endif
     }
  /* Its Join or its new token is answered. */
  :: atomic { edge != NONE && logged[HERE] && !may_tap -> may_tap = true }
  :: atomic { may_tap && !zero && !seems_out && !tapped -> tapped = true }
  :: atomic { LACKS && !given_up -> given_up = true }
  :: atomic { edge != NONE && LACKS && !sent && !given_up ->
       if
       :: sent = true; refused = false; held[HERE] = true
       :: refused = true
       fi }
  :: atomic { DRAINED && OVER -> clear() }
  :: atomic { DRAINED -> clear(); drop(); watching = false; may_tap = false;
#ifndef KEEPS_ITS_VISIT
       visit = 1
#endif
     }
  :: atomic { watching && edge == NONE && moves < 2 -> moves++; dial() }
  od
}

active proctype Proxy() {
  do
  :: atomic { edge != NONE ->
#ifdef CLOSE_FRAME_CLEARS
       clear();
#endif
       drop() }
#ifdef PONG_CLEARS
  :: atomic { edge != NONE && zero -> clear() }
#endif
  od
}

proctype Run(byte r) {
  do
  :: atomic { held[r] -> held[r] = false; counted = true }
  :: atomic { begun[r] && !logged[r] -> logged[r] = true }
  :: atomic { done[r] && logged[r] && SETTLED(r) -> cleared[r] = true }
  :: dropped[r] = true
  /* Its edge dies. It may as well forget one run at a time. */
  :: atomic { held[r] = false; begun[r] = false; done[r] = false; if :: edge == r % 2 -> drop() :: else fi }
  od
}

init {
  atomic { run Run(0); run Run(1); run Run(2); run Run(3) }
  do
  :: zero = true
  :: seems_out = !seems_out
  :: assert(UNHEARD || !LACKS)
  od
}
