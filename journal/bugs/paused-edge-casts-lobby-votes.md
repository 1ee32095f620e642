# A paused edge cast lobby votes after the start

*[Refusals that lanes store](refused-vote-counts.md) have replaced this fix, and cover what it left open.*

- **Found by** a model-made test of the fix for kept lobby votes.
- **Showed:** three votes lay unread at a paused edge, and another edge answered their retries `forbidden`. The first woke after the start and cast them, which decided the battle.
- **Cause:** only kept votes were compared with the start, and a vote was dated by its reading.
- **Fix:** an edge notices its own stalls, and dates what it reads in the next 0.75 s from their beginning. A viewer's vote that may so predate the start, or did so while it waited for its battle, is told to retry and is not cast.
- **Not taken:** the links' notice of a stall, whose timer rests while no link is open.
- **What is left:** a copy that the network holds up looks like a new vote, and a stall of under half a second can pass unnoticed. Only a word in the vote, such as the index on its viewer's screen, or refusals that the lanes store would tell. Neither was built.
- **Tests:** `AKeptVote.ThatLayUnreadAtAPausedEdgeDoesNotCountAfterTheStart` was seen to fail. `ALobbyVoteThatWasRefused.DoesNotCountByACopyThatItsLinkHeldUp` is expected to fail.
- **Cost:** a timer at four ticks a second. After a stall across the start, timely votes need one more try too. If a voter has gone by then, its vote is missing and it is counted as unheard.
