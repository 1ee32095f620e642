# The caller orders its calls

## The problem

A call that its caller had given up could undo a later one: a blanked host went back on air. Up to 0.8.0 the edge guessed the caller's order. It fetched a *fence* from the leader, and then proved that the caller still
waited, by two bytes that TCP had to acknowledge, or behind nginx by a second pass with the connection's age. `bugs/late-first-attempt.md` and three further files there tell how each patch bred the next. At 0.8.0:

- Behind nginx without TLS, or behind any other proxy, a late call still undid newer ones. Nothing warned of that.
- A seating that was refused with 409 took effect later, and votes that were answered `rate_limited` were in the final. nginx had left a copy at a paused edge.
- Every call through nginx cost a new connection, two passes and a wait of 25 ms.

A late `unblank` has the same bytes as a new one. No server can order them, so the caller must.

## What was built

Each battle numbers the commands that can undo others, and keeps the last number of each thing. The `ETag` names a number, and apply refuses a command whose thing has a higher one. The fences, the command times, the probe,
a guest's tenure, the log's arrival times and the second pass all went.

## Options for the tag

All but the last were dropped by reasoning, and not built.

| Tag | Why it lost |
|---|---|
| The battle's `version` | A `blank` of a blanked host does not raise it, so a late `unblank` would still win. Raising it would send every viewer's page to read the battle |
| One revision for the whole battle | Two moderators at two hosts would refuse each other |
| The shard's ticket, as a design review proposed | It is `max(last + 1, wall clock in ms)`. It runs ahead of the clock at over 1,000 commands a second, or after one leader whose clock was fast. A restore then gives out lower numbers than a lost tag has, and that tag passes every check |
| The ticket, refusing tags above the present one | It only delays that, until the numbers have come round again |
| The ticket and the log's era | Every restart of a whole cell begins an era, and would void all tags for nothing |
| **A counter, and a random stamp of the leader who counted** | Chosen. A restored log goes on under a new leader, so a lost tag has an unknown stamp, or a number beyond the last that its stamp gave. It costs 16 bytes for each leader who served such a command |

The stamp has the battle's ID mixed in, so a back end that confuses two battles' tags gets 412 and not a lucky pass.

## Smaller choices

- **Which refusals count as a command.** The design named 409 alone. But a seating can be held up, the moderator's `remove` be answered `unknown_host`, and the seating then put her on air. The fences prevented that.
  So that refusal counts too (`Conditional.AHeldUpSeatingLosesToARemovalThatDidNotFindHer`). A `blank` of an unknown host does not count, since no seating unblanks.
- **Other refusals come before 412 and 428,** as RFC 9110 has it. An edge resends a command to a new leader, and a caller repeats one. A seating that was refused as `conflict` would otherwise turn into a puzzling 428 on its repeat.
- **`If-Match: *` is refused.** HTTP would serve it, but it is the first thing that a hurried programmer tries, and it would silently end the promise.
- **Weak tags pass.** HTTP compares `If-Match` strongly, but nginx's and HAProxy's gzip weaken an `ETag`, and Apache and Caddy append to it.
- **A create's `next`** is in its one log entry. A repeat with another `next` is a `conflict`, unless the battle has that one by now. Answering 200 would hide that nothing changed.
- **A gift for a guest who is not seated** is `unavailable` until the close. That needs no order at all: no answer invites a refund while an earlier attempt can still count. The price is that a mistyped host is retried until the close.

## The recipes

Dropping `non_idempotent` is not enough, because nginx still repeats a `PUT` or a `DELETE`. A copy has the same tag, so it undoes nothing. But a seating that was answered `unknown_battle` could apply after the creation.
nginx cannot retry on failed connections alone, so those two methods go to a location with no retry. `proxy_next_upstream_timeout 1s` would have been shorter, but it still copies a call whose edge dies.

With callers retrying, the old `random` upstream with `max_fails=0` would send a gift to the same frozen edge again: three times in a row for one gift in eight, with two edges, which is 6 s against a grace of 5.
So calls now leave a failed edge out for 10 s, as players did. The cost is that votes which wait 2 s for a stage also mark edges, and HTTP calls at the shared name then use fewer edges for a while. If all are marked, all are used.
Sockets at the edges' own paths are not affected.

