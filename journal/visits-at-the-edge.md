# A visit's table, passes and hidden pages

## The problem

Model-made tests of 0.10.0 on real processes made calm closes late or wrong in these ways:

| Story | 0.10.0 | Now |
|---|---|---|
| Four voters switch apps at zero | 64 s late, `forced`, 4 unheard | On time, `exact`, 0 unheard |
| Five of seven renew their tokens and call `close()`, behind nginx | 64 s late, `forced` | On time, 0 unheard |
| A viewer votes under an expired token, and leaves before the answer | 1 unheard, though the vote counted | 0 unheard |
| Five of 15 voters with a `jti` are banned as their edge dies | 64 s late, `forced` | On time, `exact` |

A review also found one voter in nine types at the edge, with six ways to come and six to go whose order was a hidden rule. Each of these bugs lay between two of those types.

## Hidden pages

A phone fires no `pagehide` when its user switches apps, and `visibilitychange` is the last sure event. So the page ends its visit then.

| Option | Verdict |
|---|---|
| Leave, and end the run | The sound stops in a background tab, and the run has a gap |
| A new message that ends only the visit | An edge of 0.10.0 ends the connection at an unknown type. A flag on Leave would end the run there, and the client could not tell |
| **Leave, and resume with a stance in the Join** | An old edge ignores the last byte and enrols the page as before. It costs a Join at each change |

The page that returns must not offer a vote before the log has its new visit. A resume does not wait for that, so its stance asks the edge to. A NewToken behind the Join would also have waited, but fails once the token has expired.
In the simulator, 20 changes at gaps of 0.2 to 1 s cost no index and no bridge. The price is that `voters` counts each return.

## One table, and one record of open votes

`Visit` has five states and a table of events, which sockets and HTTP share. A client's last word used to wait in one queue for all of the edge's votes in that battle, and was void if any of its own had been handed back.
It now waits only for its own socket's votes (`OwedVotes`). A Leave that has crossed a refusal simply waits longer, until that vote has come again and counted. That fixed the third story with no rule of its own.

A first version waited until the socket had no open vote at all. A voter who goes on tapping after zero then never had a quiet moment, and stayed unheard in 150 of 150 plays of `Regions.ACloseHearsAllWhoComeAndGoAbroad`. The word now waits only for the votes before it.

## Passes

An edge lists only a sample of its voters, so a mover from a dead edge must prove its number. The pass is an HMAC under the ballot key, which every edge has with the battle, so no rotation of token keys touches it.

- It travels in an empty Votes, which old edges read and ignore the end of. Seven votes fill a message, so it could not ride with them.
- It is sent with a run's second segment. Before the first, messages are paced at 2.5 kbit/s, and it would delay the picture by about 0.1 s.
- Keeping one number for a whole visit would need no commit at a move. It was dropped, since the first edge may withdraw that number or clear it as a latecomer's, which would leave the mover uncovered.

## Enrolment

No node can count a voter whose first vote reaches only an edge that is cut off. So an app offers votes only to an enrolled viewer, and a spectator then needs no counting.

- An edge cannot know of an enrolment at another edge without asking the stage, which keeps only some names. So a vote over HTTP names its visit, and one without is taken only where its voter is known. That breaks apps that open HLS without a visit and vote at another edge.
- The answer is 428. A 503 would have proxies try every edge, and clients retry for ever.
- Enrolling such a voter silently, as 0.10.0 does, breaks nobody. But its app then never learns that its results can state too few unheard voters.
- A socket with neither a visit nor a Join may still vote. Only clients from before 0.10.0 do that, on their second connection, and they have joined on the first.

## Three false counts of unheard voters

| Story, in `Visits.*` | Cause | Fix |
|---|---|---|
| 300 clients of 0.10.0 move from an edge that has died | They show no pass, and that edge had listed only a sample | It reports the visit of each such number, which is about 10 bytes. The count looks these up once, at the close |
| Pages are hidden while their edge is dead | Their Leave went there, and they came back under a new visit | A hidden viewer shows the ended visit's pass and says Leave again, once, on its next connection |
| All edges are stopped 3.5 s after zero | Each sends its viewers away over 2 s, so the first were gone before the last ping | If that ping is under 2 s away, it begins 0.75 s after it |

Listing all old clients by name would have been simpler, but brings back the load of 0.10.0 for as long as old apps live. An edge must know them from their Join. A new last byte would have changed every Join of every conformance trace and port, so `reports` is 2 in a client that shows passes. Older edges read that as 1.

The first version of the repeated Leave left one of 20 unheard. That page had a vote open, whose repeat began another visit, and nothing looked again after that one's Leave.

## What is left

The C++ client has no HTTP, so it cannot sign off without a socket. A token that dies unseen still costs a mover a renewal, since a pass does not stand in for a token.
