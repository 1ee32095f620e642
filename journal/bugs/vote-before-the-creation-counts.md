# A vote that was answered `unknown_battle` can count

**Open.** It takes another copy that a link or an edge holds until the battle has been created.

- **Found by** a model-made review of every refusal that an edge gives by itself.
- **Cause:** [lanes store refusals](refused-vote-counts.md), but a battle has no lanes before its creation.
- **Who can meet it:** only a sender that votes in a battle of which it has seen nothing. The clients vote only once they have a picture, and the manual refunds nothing on this answer.
- **Tried and undone:** an edge dropped the kept votes that it had held since before the creation. After a stop of the countdown only wall clocks could tell, and a model-made test lost 3 valid votes of 3 at an edge that was 10 s slow. Nor did that cover a copy that a link holds up.
- **Not taken:** `retry` for every unknown battle, which would leave a mistyped ID without an answer for good. And refusals in the shard's log: any ID may be created at any later time, so none could ever be dropped.
- **Test:** `Door.AVoteFromBeforeTheCreationDoesNotCountByACopyThatItsLinkHeldUp` is expected to fail.
