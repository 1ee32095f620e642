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
  The bulk socket was left out at first, since only a seating gives a host's number. But the next number is easy to foresee, and a refused gift of 1,000 points was in the final. It answers `retry` now (`tests/bugs/votes/early-bulk-gift.py`).

## The recipes

Dropping `non_idempotent` is not enough, because nginx still repeats a `PUT` or a `DELETE`. A copy has the same tag, so it undoes nothing. But a seating that was answered `unknown_battle` could apply after the creation.
nginx cannot retry on failed connections alone, so those two methods go to a location with no retry. `proxy_next_upstream_timeout 1s` would have been shorter, but it still copies a call whose edge dies.

With callers retrying, the old `random` upstream with `max_fails=0` would send a gift to the same frozen edge again: three times in a row for one gift in eight, with two edges, which is 6 s against a grace of 5.
So calls now leave a failed edge out for 10 s, as players did. The cost is that votes which wait 2 s for a stage also mark edges, and HTTP calls at the shared name then use fewer edges for a while. If all are marked, all are used.
Sockets at the edges' own paths are not affected.

## What it gained

`tests/bugs/api/given-up-call.py` holds up 100 calls in six ways: directly, and behind nginx and HAProxy with and without TLS. None undoes a later one. With 0.8.0's program behind the same ordinary recipes, 86 did.

One caller blanked and unblanked a host 150 times, one call after another, on a busy machine with cells of three. 0.8.0 had its own recipe. These are the medians of three alternate runs, in ms, with the 99th percentiles in brackets.
A battle with 32 hosts was within 4 ms of these medians.

| Way | 0.8.0 | Now |
|---|---|---|
| Directly | 24.7 (46), 24.6 (44), 23.9 (34) | 15.9 (27), 16.3 (32), 18.9 (24) |
| nginx with TLS | 55.1 (90), 58.3 (104), 57.0 (79) | 16.4 (24), 17.6 (29), 16.3 (24) |

Directly, the gain is the fence's round trip and the probe. Behind nginx it is also the handshake, the second pass and the 25 ms. The parts were not timed apart.

## What it costs

- Back ends that change a thing twice must send the header, or get 428.
- A battle that runs across the upgrade has no revisions, so every change of it needs a tag. At first it took one call about each thing without. But a proxy or a cut can hold a given-up call through the upgrade,
  and 0.8.0 stored no trace of a later call that changed nothing. A model-made review found that (`tests/fixtures/open.test.js`).
- A frozen edge's share of calls now fails once in 10 s behind nginx, and the caller repeats them. nginx used to hide that.

## What went wrong on the way

- The recipes' tests first asked a new proxy for `/`, to see that it was up. With a recipe that remembers failures, that request marked the silent edge, and the gifts never met it. They now only connect.
- The checker's case `held-calls` found no undone call in 0.8.0 behind HAProxy, where we expected some. Its callers' closes are never lost, and the fences saw them. It does find them in a build without the check of the tag: 7 reads of 57,842.
- The checker twice blamed `feeds_url` wrongly. It took a retry to come within 2.5 s, which holds only for 500 ms segments. And it took `feeding` for unchanged when a host had fed only between two reads.
- The new timing made one of the simulator's 120 seeds close 4 ms beyond its allowance, just after a partition. It passed again a few commits later with no fix, so that rare wait remains.
