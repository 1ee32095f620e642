# A vote could have two verdicts

- **Found by** model-made tests of the fixes to kept votes.
- **Showed** in five ways:
  - A banned viewer's votes from a cut's first half second counted, though their repeats were `forbidden`.
  - So did a lobby's vote whose earlier copy its link had held up, or that had waited 2 s for the stage over HTTP.
  - So did a vote for a guest, or from her room, that lay at a paused edge until she was seated.
  - A counted vote's repeat was `forbidden` after a ban.
  - The earlier fixes dropped valid votes that only might have been refused: for a new guest at a cut-off edge, for an old guest if the battle changed again, just after the start at an edge that had stood still, and at an edge with a slow wall clock.
- **Cause:** edges refused votes and lanes counted them, and neither knew what the other had said. The earlier fixes had an edge guess from a vote's age what another edge might have answered.
- **Fix:** an edge sends a vote that it would refuse to its lane, with an objection. The lane answers `already_counted` if it has the vote. Otherwise it stores the refusal, which then holds for every later copy. The guesses are gone.
  HTTP votes take the same path as those on sockets.
- **What a refusal binds:**

  | Objection | Later copies that it refuses | Why not all |
  |---|---|---|
  | The lobby, or a ban | All | |
  | A free vote's host is not seated | Those for a host who was seated afterwards | A sender may correct the host under the same ID, as it can after a removal |
  | The token's room is not in the battle | Those of that viewer under that room | A client that has changed rooms tries its earlier token next |

- **Room:** refusals have room of their own in each lane, shared out by battle and by sender. Without room the answer is `rate_limited`, which is not lasting. `retry` would have let a banned viewer hold up the close.
- **What an edge still refuses by itself:** a spectator's vote, one under a token for another battle, one for a host who can never be seated, and one without a `sub` under a limit. No copy under that token and for that host can count.
  [`unknown_battle`](vote-before-the-creation-counts.md) is the exception.
- **Kept:** an edge that is cut off or has stood still asks the stage for bans before it casts. Otherwise a banned viewer whose repeats reach no other edge could vote on through the whole cut.
- **Tests:** these were marked as failing: `AKeptVote.FromTheFirstMomentOfACutIsNotBothRefusedAndCounted`, `AKeptVote.ThatHasCountedIsNotRefusedAfterABan`, `OwnWord.ClearsNoVoterWhoseLastVoteIsThenHandedBack` and `ALobbyVoteThatWasRefused.DoesNotCountByACopyThatItsLinkHeldUp`.
  New are `AFirstVote.ForAGuestCountsThoughTheBattleChangesAgain`, `AKeptVote.ThatCameJustAfterTheStartToAPausedEdgeCountsWithoutARetry`, `LaneState.TheFirstCopy*` and `LaneState.AFloodOfRefusedVotes*`.
- **A bug of this fix,** found by a model-made test of it: an edge took `rate_limited` from its look-up of a battle for the stage's last word, and dropped that battle's kept votes. One viewer who named unknown battles could cause that. No transient error drops them now (`AFirstVote.IsKeptThoughItsRoomNamesTooManyUnknownBattles`), and [each token has its own limit](room-shares-its-guesses.md).
- **Cost:** format 10, in batches, lanes' logs and snapshots. A battle that was created before `finalize` refuses as 0.9.0 did. A refusal needs the tally, so in its outage the answer is `retry`.
  A lobby's vote needs a new ID after the start. A vote from a guest's room takes 17 bytes more. Once a battle has a refusal in a lane, each of its votes there costs a further look-up.
  Whoever can guess another viewer's vote ID can have it refused, even if banned. Any viewer could already spend such an ID on another host.
