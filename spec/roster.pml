/* A roster's count of unheard voters is never too low, whenever the close comes. See src/stage/state/roster.h.
 *
 * Two phones use two edges. They join, tap once, leave or just stop, and move twice in all, perhaps under a renewed
 * token. They may share a name. An edge refuses votes, reports late or never, and dies. The log may drop a name.
 * The wait is left out, since the count must hold at every moment.
 *
 * Each of these planted bugs must fail:
 *   JOIN_NOT_HELD          a Join is answered before the log has its run
 *   CLOSE_FRAME_CLEARS     a plain close counts as leaving, though a mover sends one too
 *   CLEARS_BEFORE_SETTLED  a clearing is reported while the edge still holds the vote
 *   IGNORES_REFUSALS       a voter is cleared while its vote stands refused
 *   IGNORES_SHARING        a mover clears its name's run, though the name has two
 * So must RENEWS_INTO_ANOTHER, which breaks an assumption: one phone resumes under the name with which the other joined.
 */
#define NONE 2
#define AT(p, e) (2 * (p) + (e))

/* No screen shows time any more. */
bool zero;
bool joined[2], left[2], tapped[2], sent[2], refused[2], counted[2], resumed[2];
byte edge[2] = NONE, name[2], first_name[2], moves;

/* By phone and edge: a vote that the edge holds, and what it has yet to report. */
bool held[4], new_run[4], own_clearing[4], movers_clearing[4];
byte movers_name[4];
bool was_cleared[2];

/* The log: the edges' own counts, and then by name. A name without a run is a stranger, which is a run of its own.
 * That can only add to the count, and is left out. */
byte began, cleared, runs[4];
bool cleared_at_home[4], cleared_after_move[4], dropped[4];

#ifdef IGNORES_SHARING
#define CREDIT(n) (runs[n] >= 1 && cleared_after_move[n] && !dropped[n])
#else
#define CREDIT(n) (runs[n] == 1 && cleared_after_move[n] && !cleared_at_home[n] && !dropped[n])
#endif
#define UNHEARD (began - cleared - CREDIT(0) - CREDIT(1) - CREDIT(2) - CREDIT(3))
#define LACKS(p) (tapped[p] && !counted[p])

#ifdef IGNORES_REFUSALS
#define CLEAN(p) true
#else
#define CLEAN(p) (!refused[p])
#endif
#ifdef CLEARS_BEFORE_SETTLED
#define SETTLED(at) true
#else
#define SETTLED(at) (!held[at])
#endif
/* A pong or a Leave comes behind the votes on its socket. */
#define DRAINED(p) (edge[p] != NONE && (!LACKS(p) || sent[p] || refused[p]))

inline clear(p) {
  if
  :: CLEAN(p) && resumed[p] -> movers_clearing[AT(p, edge[p])] = true; movers_name[AT(p, edge[p])] = name[p]
  :: CLEAN(p) && !resumed[p] && !was_cleared[p] -> own_clearing[AT(p, edge[p])] = true; was_cleared[p] = true
  :: else
  fi
}
inline dial(p) { if :: edge[p] = 0 :: edge[p] = 1 fi }
inline drop(p) { edge[p] = NONE; sent[p] = false; refused[p] = false }

proctype Phone(byte p) {
  do
  :: atomic { !joined[p] && !zero -> dial(p); joined[p] = true; first_name[p] = name[p];
#ifdef JOIN_NOT_HELD
       new_run[AT(p, edge[p])] = true
#else
       began++; runs[name[p]]++
#endif
     }
  :: atomic { joined[p] && !left[p] && !zero && !tapped[p] -> tapped[p] = true }
  :: atomic { edge[p] != NONE && LACKS(p) && !sent[p] ->
       if
       :: sent[p] = true; refused[p] = false; held[AT(p, edge[p])] = true
       :: refused[p] = true
       fi }
  /* It answers the last ping. */
  :: atomic { DRAINED(p) && zero -> clear(p) }
  :: atomic { DRAINED(p) -> clear(p); left[p] = true; drop(p) }
#ifdef CLOSE_FRAME_CLEARS
  :: atomic { DRAINED(p) -> clear(p); drop(p) }
#endif
  :: atomic { edge[p] != NONE -> drop(p) }
  :: atomic { joined[p] && !left[p] && edge[p] == NONE && moves < 2 -> moves++; resumed[p] = true; dial(p);
       if
       :: skip
       :: name[p] = 2 + p
#ifdef RENEWS_INTO_ANOTHER
       :: name[p] = 1 - p
#endif
       fi }
  od
}

proctype Edge(byte p; byte e) {
  byte at = AT(p, e);
  do
  :: atomic { held[at] -> held[at] = false; counted[p] = true }
  :: atomic { new_run[at] -> new_run[at] = false; began++; runs[first_name[p]]++ }
  :: atomic { own_clearing[at] && !new_run[at] && SETTLED(at) ->
       own_clearing[at] = false; cleared++; cleared_at_home[first_name[p]] = true }
  :: atomic { movers_clearing[at] && SETTLED(at) ->
       movers_clearing[at] = false; cleared_after_move[movers_name[at]] = true; movers_name[at] = 0 }
  /* It dies. It may as well forget one phone at a time. */
  :: atomic { held[at] = false; new_run[at] = false; own_clearing[at] = false; movers_clearing[at] = false;
       movers_name[at] = 0; if :: edge[p] == e -> drop(p) :: else fi }
  od
}

init {
  atomic {
    if :: name[1] = 1 :: name[1] = 0 fi;
    run Phone(0); run Phone(1); run Edge(0, 0); run Edge(0, 1); run Edge(1, 0); run Edge(1, 1)
  }
  do
  :: zero = true
  :: dropped[0] = true
  :: assert(UNHEARD >= LACKS(0) + LACKS(1))
  od
}
