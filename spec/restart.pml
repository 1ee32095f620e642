/* The restart rules of one replicated log, on a small cell. spec/run checks it.
 *
 * Any member may restart at any time, and a minority at once may come back with any older disk or an empty
 * one. Two properties are asserted: a term has one leader, and every later leader holds all that is committed.
 *
 * A request and its handling are one step, which may come at any time while the sender keeps its role. Acting
 * on the answers is a later step, so votes and acknowledgements outlive the disks that gave them. Pre-votes,
 * timers and snapshots only remove executions, and are left out. Openings and rejoins stand in for commands.
 *
 * Each of these macros weakens one rule, and must make the check fail:
 *   VOTER_AT_START     a restarted member votes at once, as in plain Raft
 *   VOTER_ON_ELECTION  an election by all makes voters before they hold the winner's log
 *   VOTER_ON_COPY      a rejoin counts once it is copied, committed or not
 *   ANY_NONCE_VOTES    an election by all counts the vote of a member that restarted after it began
 */

#define ALL ((1 << MEMBERS) - 1)
#define BIT(member) (1 << (member))
#define HAS(set, member) (((set) >> (member)) & 1)
#define SIZE(set) (HAS(set, 0) + HAS(set, 1) + HAS(set, 2) + HAS(set, 3) + HAS(set, 4))
#define MAJORITY(set) (2 * SIZE(set) > MEMBERS)

/* Every log is a prefix of some leader's, so a log is the term and index of its last entry. */
#define AT(term, index) ((term) * (ENTRIES + 1) + (index))
#define HOLDS(member, term, index) ((index) <= length[member] && entry_term[AT(last_term[member], index)] == (term))
#define UP_TO_DATE(a, b) (AT(last_term[a], length[a]) >= AT(last_term[b], length[b]))

mtype = { follower, candidate, leader };

/* For each leader's log. A restart draws a new nonce, so it strikes the member from every `admits`. */
byte entry_term[AT(TERMS + 1, 0)];
byte admits[AT(TERMS + 1, 0)];
byte opening[TERMS + 1];

/* On disk. */
byte term[MEMBERS];
byte voted;
byte last_term[MEMBERS];
byte length[MEMBERS];

/* In memory. */
mtype role[MEMBERS] = follower;
byte voters = ALL;
byte votes[MEMBERS];
byte votes_of_voters[MEMBERS];
/* The members that have not restarted since the candidate stood. */
byte same_nonce[MEMBERS];
byte confirmed[MEMBERS * MEMBERS];
byte commit[MEMBERS];

/* What only the checker knows. */
byte old_disks;
byte restarts;
byte committed_in[ENTRIES + 1];
byte committed_term[ENTRIES + 1];

hidden byte i, set;

inline step_down(m) {
  role[m] = follower;
  votes[m] = 0; votes_of_voters[m] = 0; same_nonce[m] = 0; commit[m] = 0;
  for (i : 0 .. MEMBERS - 1) { confirmed[m * MEMBERS + i] = 0 }
}

inline meet_term(m, newer) {
  if
  :: newer > term[m] -> term[m] = newer; voted = voted & ~BIT(m); step_down(m)
  :: else
  fi
}

inline admit(members) { voters = voters | members; old_disks = old_disks & ~members }

inline restart(m) {
  restarts = restarts + (RESTARTS < 255);
  step_down(m);
#ifndef VOTER_AT_START
  voters = voters & ~BIT(m);
#endif
  for (i : 0 .. AT(TERMS, ENTRIES)) { admits[i] = admits[i] & ~BIT(m) }
  for (i : 0 .. MEMBERS - 1) { same_nonce[i] = same_nonce[i] & ~BIT(m) }
}

inline append(m, admitted) {
  length[m]++;
  last_term[m] = term[m];
  entry_term[AT(term[m], length[m])] = term[m];
  admits[AT(term[m], length[m])] = admitted
}

inline check_holds_committed(m) {
  for (i : 1 .. ENTRIES) {
    assert(committed_in[i] == 0 || committed_in[i] > term[m] || HOLDS(m, committed_term[i], i))
  }
}

inline win(m) {
  assert(opening[term[m]] == 0);
  check_holds_committed(m);
  for (i : 1 .. length[m]) { entry_term[AT(term[m], i)] = entry_term[AT(last_term[m], i)] }
  set = (votes[m] == ALL -> same_nonce[m] : 0);
  step_down(m);
  role[m] = leader;
  append(m, set & ~voters);
  opening[term[m]] = length[m];
#ifdef VOTER_ON_ELECTION
  admit(set);
#endif
  admit(BIT(m))
}

/* The follower takes the leader's log up to `index`, and learns how much of it is committed. */
inline copy(from, to, index) {
  meet_term(to, term[from]);
  step_down(to);
  if
  :: HOLDS(to, entry_term[AT(term[from], index)], index)
  :: else -> last_term[to] = entry_term[AT(term[from], index)]; length[to] = index
  fi;
  for (i : 1 .. length[to]) {
    set = entry_term[AT(last_term[to], i)];
    if
#ifdef VOTER_ON_COPY
    :: HAS(admits[AT(set, i)], to) -> admit(BIT(to))
#else
    :: HAS(admits[AT(set, i)], to) && (opening[set] == i || (i <= commit[from] && i <= index)) -> admit(BIT(to))
#endif
    :: else
    fi
  }
  if
  :: HAS(voters, to) && index >= opening[term[from]] && index > confirmed[from * MEMBERS + to] ->
     confirmed[from * MEMBERS + to] = index
  :: else
  fi
}

inline try_commit(m, index) {
  set = BIT(m);
  for (i : 0 .. MEMBERS - 1) { set = set | ((confirmed[m * MEMBERS + i] >= index) << i) }
  if
  :: MAJORITY(set) ->
     commit[m] = index;
     for (i : 1 .. index) {
       assert(committed_in[i] == 0 || committed_term[i] == entry_term[AT(term[m], i)]);
       committed_term[i] = entry_term[AT(term[m], i)];
       committed_in[i] = (committed_in[i] == 0 || term[m] < committed_in[i] -> term[m] : committed_in[i])
     }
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

active proctype cell() {
  byte m, other, index;
  do
  :: atomic {
       choose(m, MEMBERS - 1);
       if
       :: d_step {
            role[m] != leader && term[m] < TERMS ->
            set = term[m] + 1;
            meet_term(m, set);
            role[m] = candidate;
            voted = voted | BIT(m);
            votes[m] = BIT(m); votes_of_voters[m] = voters & BIT(m); same_nonce[m] = ALL
          }
       :: role[m] == candidate ->
          choose(other, MEMBERS - 1);
          d_step {
            meet_term(other, term[m]);
            if
            :: term[other] == term[m] && !HAS(voted, other) && UP_TO_DATE(m, other) ->
               voted = voted | BIT(other);
#ifdef ANY_NONCE_VOTES
               same_nonce[m] = same_nonce[m] | BIT(other);
#endif
               votes[m] = votes[m] | (same_nonce[m] & BIT(other));
               votes_of_voters[m] = votes_of_voters[m] | (voters & BIT(other))
            :: else
            fi; skip
          }
       :: d_step {
            role[m] == candidate && length[m] < ENTRIES &&
                (votes[m] == ALL || (HAS(voters, m) && MAJORITY(votes_of_voters[m]))) ->
            win(m)
          }
       :: role[m] == leader ->
          choose(other, MEMBERS - 1);
          index = 1;
          choose(index, length[m]);
          if
          :: d_step { other != m && term[other] <= term[m] -> copy(m, other, index); skip }
          :: d_step { other == m && index > commit[m] -> try_commit(m, index); skip }
          :: d_step {
               !HAS(voters, other) && length[m] < ENTRIES ->
               confirmed[m * MEMBERS + other] = 0;
               append(m, BIT(other))
             }
          :: skip
          fi
       :: d_step { restarts < RESTARTS -> restart(m); skip }
       :: restarts < RESTARTS && !MAJORITY(old_disks | BIT(m)) ->
          /* Any term up to its own, with any log that existed by then. */
          choose(other, term[m]);
          choose(index, AT(other, ENTRIES));
          if
          :: d_step {
               index == 0 || (index > ENTRIES && entry_term[index] == index / (ENTRIES + 1)) ->
               restart(m);
               old_disks = old_disks | BIT(m);
               voted = voted & ~BIT(m);
               term[m] = other; last_term[m] = index / (ENTRIES + 1); length[m] = index % (ENTRIES + 1)
             }
          :: skip
          fi
       :: skip
       fi;
       m = 0; other = 0; index = 0
     }
  od
}
