# A vote that was answered `unknown_battle` can count

**Open.** It takes another copy that a link or an edge holds until the battle has been created.

- **Found by** a model-made review of every refusal that an edge gives by itself.
- **Cause:** [lanes store refusals](refused-vote-counts.md), but a battle has no lanes before its creation.
- **Who can meet it:** only a sender that votes in a battle of which it has seen nothing. The clients vote only once they have a picture, and the manual refunds nothing on this answer.
- **Tried and undone:** an edge dropped the kept votes that it had held since before the creation. After a stop of the countdown only wall clocks could tell, and a model-made test lost 3 valid votes of 3 at an edge that was 10 s slow. Nor did that cover a copy that a link holds up.
- **Not taken:** `retry` for every unknown battle, which would leave a mistyped ID without an answer for good. And refusals in the shard's log: any ID may be created at any later time, so none could ever be dropped.
- **Test:** `Door.AVoteFromBeforeTheCreationDoesNotCountByACopyThatItsLinkHeldUp` is expected to fail.

## The proof

No fix keeps what 0.9.0 documents. Take two histories of a vote or gift V for a battle B:

1. The sender sends V, and its link holds that copy up. It sends V again, and reads `unknown_battle`. B is created, and the link delivers the first copy.
2. The sender sends V, and reads `unknown_battle`. B is created, and the sender sends V again.

The fleet can get the same bytes at the same times in both, since a vote has no time or number of its attempt. So whatever it stores, it gives the same two answers in both. That leaves three choices:

| First answer | Second answer | What breaks |
|---|---|---|
| `unknown_battle` | `counted` | History 1 is this bug |
| `unknown_battle` | A refusal | History 2 loses a valid vote, or a paid gift that overtook its battle's creation. 0.9.0 says that only "this attempt was not taken", and that the sender keeps an ID "for every retry" |
| Anything else | Any | 0.9.0 answers `unknown_battle` once the stage has confirmed that. Until the creation, the histories are also those of a battle that is never created, whose sender would retry for ever |

The released 0.9.0 was run through history 2, and answered `unknown_battle` and `counted`. `Door.AGiftThatOvertookItsBattlesCreationCountsWhenItIsSentAgain` holds this release to that.
A paused edge is such a link, since it cannot tell how long bytes have lain in its sockets.

A new field that numbers attempts would tell the histories apart only for senders that set it, and a shard would have to keep each refusal for good.
