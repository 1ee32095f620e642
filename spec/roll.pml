/* Who may vote in one replicated log of three seats: src/runtime/log/seating.cpp. spec/run checks it.
 *
 * Machines 0 to 2 have founded the cell. SPARES further ones can take the seats of 0 and 1, as successors or as
 * clones, while the first ones run on. Any two machines of different seats may talk at any time, whatever fleet
 * files say. A machine may restart, also on an older disk or an empty one. One seat at most is unsound at once:
 * from such a start or a successor's until its admission, and for good once it is cloned.
 *
 * Asserted: a term has one leader, all that is committed lies on one line, and later leaders hold it.
 *
 * A request and its handling are one step. Acting on the answers is a later one, so votes and copies outlive the
 * disks that gave them. Pre-votes, timers and snapshots only remove executions, and are left out. Openings and
 * rejoins stand in for commands. With REPLACED the spares begin in their seats, which reaches further.
 * With VACANCIES a leader may also take a seat from its process, and a rejoin after that forgives its machine.
 *
 * Each of these macros weakens one rule, and must make the check fail:
 *   VOTER_AT_START       a restarted member keeps its vote, as in plain Raft
 *   VOTER_ON_COPY        an admission counts once it is copied, committed or not
 *   OPENING_BY_MAJORITY  the opening of a leader that all elected commits without one of them
 *   VOTES_ON_TRUST       a vote counts under any admission, as up to release 0.3.0
 *   COPIES_ON_TRUST      so does a copy
 *   BY_NONCE             either counts if the roll names its process, even in a later admission
 *   REPLACED_ELECT       a replaced machine takes part in an election by all
 *   OFFER_FORGIVES       it does so after an entry that offers it the seat again, committed or not
 *   HASTY_VACANCY        a vacancy need not be committed for the next rejoin to forgive
 */

#define MACHINES (3 + SPARES)
#define BIT(n) (1 << (n))
#define HAS(set, n) (((set) >> (n)) & 1)
#define SEAT(m) ((m) % 3)
#define SEATS(machines) (((machines) | ((machines) >> 3)) & 7)
#define MOST(seats) (((seats) & ((seats) - 1)) != 0)
/* A clone passes for its original. */
#define NAME(m) (HAS(cloned, SEAT(m)) -> SEAT(m) : m)

/* Entries are numbered as they are made, 7 at most. A log is its last entry, and 0 is the empty one. */
byte made;
byte line[ENTRIES + 1];     /* itself and all before it */
byte made_in[ENTRIES + 1];
byte admits[ENTRIES + 1];   /* machines */
byte ousts[ENTRIES + 1];    /* the names of those that lose their seat to another */
byte vacancies, pardons;    /* entries */
#define LEADS_TO(a, b) HAS(line[b], a)
/* Within a term, entries are made in order. */
#define UP_TO_DATE(a, b) (8 * made_in[last[a]] + last[a] >= 8 * made_in[last[b]] + last[b])
#define LENGTH(e) (HAS(line[e], 1) + HAS(line[e], 2) + HAS(line[e], 3) + HAS(line[e], 4) + HAS(line[e], 5) + \
                   HAS(line[e], 6) + HAS(line[e], 7))

/* On disk. */
byte term[MACHINES], last[MACHINES], tenure[MACHINES], voted;

/* In memory. */
mtype = { unused, follower, candidate, opener, leader };
mtype role[MACHINES] = unused;
byte own[MACHINES];         /* the entries that name its nonce */
byte admitted[MACHINES];
byte steady[MACHINES];      /* the machines that have not started since it stood */
byte electors[MACHINES];
byte backers[MACHINES];     /* seats: of voters that chose it, and then of those that hold its opening */
byte copy_at[3 * MACHINES];
byte commit[MACHINES];

/* What only the checker knows. */
byte unsound, cloned, restarts, led, committed;
byte committed_in[ENTRIES + 1];

hidden byte i, j, given, yes, set;

/* The entry that gave a seat away last, in that machine's log. */
inline look_up(reader, seat) {
  given = 0;
  for (j : 1 .. ENTRIES) { given = (LEADS_TO(j, last[reader]) && HAS(SEATS(admits[j]), seat) -> j : given) }
}

inline counts(counter, counted) {
  look_up(counter, SEAT(counted));
#ifdef BY_NONCE
  yes = admitted[counted] != 0 && HAS(own[counted], given)
#else
  yes = admitted[counted] != 0 && admitted[counted] == given
#endif
}

inline count_vote(standing, voter) {
  counts(standing, voter);
#ifdef VOTES_ON_TRUST
  yes = admitted[voter] != 0;
#endif
  backers[standing] = backers[standing] | (yes << SEAT(voter));
  yes = 0;
#ifndef REPLACED_ELECT
  for (j : 1 .. ENTRIES) {
    if
    :: LEADS_TO(j, last[standing]) ->
       yes = yes || (HAS(ousts[j], NAME(voter)) && tenure[voter] != 0 && tenure[voter] < LENGTH(j));
#ifdef OFFER_FORGIVES
       yes = yes && !HAS(admits[j], voter);
#endif
       yes = yes && !(HAS(pardons, j) && HAS(admits[j], voter))
    :: else
    fi
  }
#endif
  if
  :: !yes && HAS(steady[standing], voter) && !HAS(SEATS(electors[standing]), SEAT(voter)) -> electors[standing] = electors[standing] | BIT(voter)
  :: else
  fi
}

inline step_down(m) {
  role[m] = follower;
  steady[m] = 0; electors[m] = 0; backers[m] = 0; commit[m] = 0;
  for (i : 0 .. 2) { copy_at[3 * m + i] = 0 }
}

inline meet_term(m, newer) {
  if
  :: newer > term[m] -> term[m] = newer; voted = voted & ~BIT(m); step_down(m)
  :: else
  fi
}

inline start(m) {
  step_down(m);
#ifndef VOTER_AT_START
  own[m] = 0; admitted[m] = 0;
#endif
  for (i : 0 .. MACHINES - 1) { steady[i] = steady[i] & ~BIT(m) }
}

/* Admits the machines in `set`. Those in `alive` still have the nonce that it names. */
inline append(m, alive) {
  made++;
  for (i : 0 .. MACHINES - 1) {
    if
    :: HAS(set, i) ->
       own[i] = own[i] | (HAS(alive, i) << made);
       look_up(m, SEAT(i));
       for (j : 0 .. MACHINES - 1) {
         ousts[made] = ousts[made] | ((HAS(admits[given], j) && SEAT(j) == SEAT(i) && NAME(j) != NAME(i)) << NAME(j))
       }
    :: else
    fi
  }
  admits[made] = set; made_in[made] = term[m]; line[made] = line[last[m]] | BIT(made);
  last[m] = made
}

/* `known` is what the machine knows to be committed. */
inline note_admission(member, known) {
  look_up(member, SEAT(member));
  if
#ifdef VOTER_ON_COPY
  :: HAS(own[member], given) ->
#else
  :: HAS(own[member] & known, given) ->
#endif
     admitted[member] = given; tenure[member] = LENGTH(given); unsound = unsound & ~BIT(member)
  :: else
  fi
}

inline win(m) {
  assert(!HAS(led, term[m]));
  led = led | BIT(term[m]);
  for (i : 1 .. made) { assert(committed_in[i] == 0 || committed_in[i] > term[m] || LEADS_TO(i, last[m])) }
}

inline commit_to(m, upto) {
  assert(LEADS_TO(committed, upto) || LEADS_TO(upto, committed));
  committed = (committed < upto -> upto : committed);
  for (i : 1 .. made) {
    committed_in[i] = (LEADS_TO(i, upto) && (committed_in[i] == 0 || committed_in[i] > term[m]) -> term[m] : committed_in[i])
  }
  commit[m] = upto;
  for (i : 0 .. 2) { copy_at[3 * m + i] = (copy_at[3 * m + i] > commit[m] -> copy_at[3 * m + i] : 0) }
  note_admission(m, line[commit[m]])
}

inline copy(from, to, upto) {
  meet_term(to, term[from]);
  step_down(to);
  last[to] = (LEADS_TO(upto, last[to]) -> last[to] : upto);
  note_admission(to, line[upto] & line[commit[from]]);
  counts(from, to);
#ifdef COPIES_ON_TRUST
  yes = admitted[to] != 0;
#endif
  if
  :: role[from] == opener && upto == last[from] && HAS(own[to], given) -> backers[from] = backers[from] | BIT(SEAT(to))
  :: role[from] == leader && yes && made_in[upto] == term[from] && upto > commit[from] && upto > copy_at[3 * from + SEAT(to)] ->
     copy_at[3 * from + SEAT(to)] = upto
  :: else
  fi
}

inline choose(variable, most) {
  do
  :: variable < most -> variable++
  :: break
  od;
  skip
}

#define MAY_BE_UNSOUND(m) (!MOST(SEATS(unsound | cloned | BIT(m))))
#define PEERS(a, b) (role[b] != unused && SEAT(a) != SEAT(b))

active proctype cell() {
  byte m, other, e;
  atomic {
#ifdef REPLACED
    m = 2;
#else
    choose(m, SPARES);
#endif
    d_step {
      for (other : 0 .. 2) { start(other); term[other] = 1 }
      voted = 7; led = BIT(1); committed = 1; role[m] = leader;
      set = 7; append(m, 7); commit_to(m, made);
      for (other : 0 .. 2) { last[other] = 1; note_admission(other, line[1]) }
#ifdef REPLACED
      for (other : 3 .. MACHINES - 1) {
        start(other); set = BIT(other); append(m, set); commit_to(m, made); copy(m, other, made);
        e = (other == 3 -> 1 : 3); copy(m, e, made)
      }
#endif
      m = 0; other = 0; e = 0
    }
  }
  do
  :: atomic {
       choose(m, MACHINES - 1);
       if
       :: d_step { role[m] == unused && MAY_BE_UNSOUND(m) -> start(m); unsound = unsound | BIT(m) }
       :: d_step {
            role[m] == unused && MAY_BE_UNSOUND(m) ->
            start(m); cloned = cloned | BIT(SEAT(m)); voted = voted | (HAS(voted, SEAT(m)) << m);
            term[m] = term[SEAT(m)]; last[m] = last[SEAT(m)]; tenure[m] = tenure[SEAT(m)]
          }
       :: d_step {
            (role[m] == follower || role[m] == candidate) && term[m] < TERMS && made < ENTRIES ->
            set = term[m] + 1;
            meet_term(m, set);
            role[m] = candidate; voted = voted | BIT(m);
            for (i : 0 .. MACHINES - 1) { steady[m] = steady[m] | ((role[i] != unused) << i) }
            count_vote(m, m); skip
          }
       :: role[m] == candidate ->
          choose(other, MACHINES - 1);
          if
          :: d_step {
               PEERS(m, other) ->
               meet_term(other, term[m]);
               if
               :: term[other] == term[m] && !HAS(voted, other) && UP_TO_DATE(m, other) ->
                  voted = voted | BIT(other); count_vote(m, other)
               :: else
               fi; skip
             }
          :: d_step {
               other == m && made < ENTRIES && HAS(backers[m], SEAT(m)) && MOST(backers[m]) ->
               win(m); set = 0; append(m, 0); step_down(m); role[m] = leader
             }
          :: d_step {
               other == m && made < ENTRIES && SEATS(electors[m]) == 7 ->
               win(m); set = electors[m] & ~(9 * backers[m]); append(m, steady[m]);
               step_down(m); role[m] = opener; backers[m] = BIT(SEAT(m))
             }
          :: skip
          fi
       :: d_step {
#ifdef OPENING_BY_MAJORITY
            role[m] == opener && MOST(backers[m]) ->
#else
            role[m] == opener && backers[m] == 7 ->
#endif
            role[m] = leader; backers[m] = 0; commit_to(m, last[m]); skip
          }
       :: role[m] == opener || role[m] == leader ->
          choose(other, MACHINES - 1);
          e = 1;
          choose(e, last[m]);
          if
          :: d_step { PEERS(m, other) && term[other] <= term[m] && LEADS_TO(e, last[m]) -> copy(m, other, e); skip }
          /* Its own copy and one more are a majority. */
          :: d_step { other < 3 && copy_at[3 * m + other] == e -> commit_to(m, e); skip }
          /* A command, or else a rejoin. */
          :: d_step {
               role[m] == leader && e == 1 && made < ENTRIES && (other == m || PEERS(m, other)) ->
               look_up(m, SEAT(other));
#ifdef HASTY_VACANCY
               yes = other != m && HAS(vacancies, given);
#else
               yes = other != m && HAS(vacancies, given) && LEADS_TO(given, commit[m]);
#endif
               pardons = pardons | (yes << (made + 1));
               set = (other == m -> 0 : BIT(other)); append(m, set); copy_at[3 * m + SEAT(other)] = 0
             }
#ifdef VACANCIES
          :: d_step {
               role[m] == leader && e == 1 && made < ENTRIES && other < 3 && other != SEAT(m) ->
               look_up(m, other);
               set = admits[given] & (9 << other); append(m, 0); copy_at[3 * m + other] = 0;
               vacancies = vacancies | BIT(made)
             }
#endif
          :: skip
          fi
       :: d_step { role[m] != unused && restarts < RESTARTS -> restarts++; start(m); skip }
       :: role[m] != unused && restarts < RESTARTS && MAY_BE_UNSOUND(m) ->
          /* Any term up to its own, with any log that existed by then. Nothing keeps it out without a tenure. */
          choose(other, term[m]);
          choose(e, made);
          if
          :: d_step {
               made_in[e] <= other ->
               restarts++; start(m); unsound = unsound | BIT(m);
               voted = voted & ~BIT(m); term[m] = other; last[m] = e; tenure[m] = 0
             }
          :: skip
          fi
       :: skip
       fi;
       m = 0; other = 0; e = 0
     }
  od
}
