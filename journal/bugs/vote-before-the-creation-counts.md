# A vote that was answered `unknown_battle` could count

- **Found by** a model-made review of every refusal that an edge gives by itself.
- **Cause:** [lanes store refusals](refused-vote-counts.md), but a battle has no lanes before its creation. A link or a paused edge could hold another copy until then.
- **Fix:** a vote for an ID that can still be created is answered `retry`, or 503 with the cause. `unknown_battle` stays for IDs that no shard will ever take: those of another epoch, or of no stage cell.
- **Tests:** `Door.AVoteFromBeforeTheCreation*` and `Authority.WhatTrulyDoesNotExistIsRefusedAtOnce`.
- **Cost:** a mistyped ID, or that of a battle whose result has been dropped, gets no lasting answer to a vote. Reading the battle or [withdrawing the gift](mistyped-host-gift-retries.md) gives `unknown_battle`. Only the platform can create it, so the platform then knows.

## Why no lasting answer can be true

Take two histories of a vote or gift V for a battle B:

1. The sender sends V, and its link holds that copy up. It sends V again, and is refused. B is created, and the link delivers the first copy.
2. The sender sends V, and is refused. B is created, and the sender sends V again.

The fleet gets the same bytes at the same times in both. If the last copy counts, the refusal in history 1 was false. If it does not, history 2 loses a paid gift that overtook its battle's creation.

## What lost

- An edge dropped the kept votes that it had held since before the creation. After a stop of the countdown only wall clocks could tell, and a model-made test lost 3 valid votes of 3 at an edge that was 10 s slow. Nor did that cover a copy that a link holds up.
- Refusals in the shard's log: any ID may be created at any later time, so none could ever be dropped.
- A pass that only an existing battle gives out would do for viewers, but every back end would have to send one with its gifts.
