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
 * With BLANK, blank votes are committed and reported too, and reports are lost only with their session. Asserted: once
 * the stage has a blank, it has counted every vote that the lane decided before it.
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
 *   NO_WHOLE_REPORT    a new session or leader goes on with rounds of changes (with BLANK)
 */

#define NONE 255
#define BIT(vote) (1 << (vote))
#define HAS(set, vote) (((set) >> (vote)) & 1)

/* The lane's committed state. `first[n]` is the set of its first n IDs. */
byte index = 1, size, first[VOTES + 1];
bool sealed, lost;
/* The index and size of an earlier state, which a follower still has. */
byte old_index = 1, old_size;
/* The IDs that came before the last blank, now and in that earlier state. */
byte blank, old_blank;

/* The lane's leader. `held` is the index of the entry that decided a vote's waiting answer, or 0. */
byte held[VOTES], reported = 1, accepted, confirmed;
bool changed, deferred;
/* The stage's session has begun with a whole report. */
bool whole = true;
byte seal_order = NONE, floor_order;

/* The stage's committed state. `counted` is the set of votes that its count stands for. */
byte position, counted;
bool closed;

/* after, index, size or NONE, the set that the size stands for, and the blank */
chan reports = [QUEUE] of { byte, byte, byte, byte, byte };
/* after, index, position to seal at or NONE, position that the lane must have */
chan confirms = [QUEUE] of { byte, byte, byte, byte };

/* What voters did and were told. */
byte sent, late, told_saved, told_closed;
byte entries;
bool rolled_back;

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
  reports ? after, reach, count, ids, proved;
  seal_at = NONE;
  if
#ifdef COUNT_AFTER_CLOSE
  :: count != NONE && !sealed && count > position -> position = count; counted = ids
#else
  :: count != NONE && !closed && count > position -> position = count; counted = ids
#endif
  :: else
  fi;
  assert(closed || (proved & ~counted) == 0);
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

inline end_session() {
#if defined(BLANK) && !defined(NO_WHOLE_REPORT)
  whole = false;
#endif
  skip
}

inline new_lane_leader() {
  end_session();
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
  i = 0; after = 0; reach = 0; count = 0; ids = 0; proved = 0; seal_at = 0; floor = 0
}

#define VOTER(vote) \
  :: d_step { entries < ENTRIES && !rolled_back -> decide(vote); done() } \
  :: d_step { held[vote] != 0 -> release(vote); done() }

active proctype world() {
  byte i, after, reach, count, ids, proved, seal_at, floor;
end:
  do
  VOTER(0)
  VOTER(1)
#if VOTES > 2
  VOTER(2)
#endif
#ifdef BLANK
  :: d_step { entries < ENTRIES -> index++; entries++; blank = first[size] }
#endif
  :: d_step { !closed -> closed = true }
  /* The stage also sends the seal unasked. */
  :: d_step { closed && !sealed && !lost -> seal_order = position }
  :: d_step { deferred || seal_order != NONE -> obey(); done() }
  /* A round of changes, a whole report by the leader, and one by a follower. */
  :: d_step { len(reports) < QUEUE && reported < index && whole ->
       reports ! reported, index, (changed -> size : NONE), first[size], blank; reported = index; changed = false }
  :: d_step { len(reports) < QUEUE -> reports ! 0, index, size, first[size], blank; whole = true }
#ifdef ROLLBACK
  /* The lost ID is gone for good, and the stage hears a whole report before any new vote. */
  :: d_step { !rolled_back && !sealed && size > 0 && len(reports) + len(confirms) == 0 ->
       rolled_back = true; size--; new_lane_leader(); done() }
  :: d_step { rolled_back && confirmed >= reported && !lost && !sealed -> assert(size >= position) }
#else
  :: d_step { !sealed -> old_index = index; old_size = size; old_blank = blank }
  :: d_step { len(reports) < QUEUE -> reports ! 0, old_index, old_size, first[old_size], old_blank }
#endif
  :: d_step { len(reports) > 0 -> take_report(); done() }
  :: d_step { len(confirms) > 0 -> take_confirm(); done() }
#ifdef BLANK
  :: d_step { len(reports) > 0 -> do :: len(reports) > 0 -> reports ? _, _, _, _, _ :: else -> break od; end_session() }
#else
  :: d_step { len(reports) > 0 -> reports ? _, _, _, _, _ }
#endif
  :: d_step { len(confirms) > 0 -> confirms ? _, _, _, _ }
  :: d_step { entries < ENTRIES -> new_lane_leader(); done() }
  od
}
