# The panel and the player's page

**Problem.** At 51:49 the bars were 29 and 29 pixels long, and at 10:1 they were 88 and 70. Nothing marked the leader.

A bar that never shrinks can depend only on its own host's points, so no scale shows both 51:49 and 10:1. A tug of war does, but shrinks. So the bar became an underline, and the
margin is said in words, with a crown and one lit card. From three times the runner-up it is a factor. "Wins 10 to 1" was the first wording, and read like a score.

I looked at decoded pictures of photographs and real clips in all eight sizes. That judgement is a model's. It changed one thing: centred crops cut heads off, so a crop now takes a quarter from the top and three from the bottom.

Two upright phones showed 17% of the opponent. Side by side at 3:2 would show both, but old clients' `tilesOf` would then be wholly wrong, while an inset lies mostly within the strip that they expect.
For the whole kind, no tile crops more than half of a picture, and a test tries every layout.

Text goes through HarfBuzz, which mends conjuncts, non-joiners and decomposed accents at once. Noto's CJK bold is in a package of 56 MB, so the lighter WenQuanYi stands in. Bridges keep Unifont and their bytes.

## Vote buttons

Feedback that wrapped moved the buttons, and so did a host's coming or going. Reserving six places wastes two rows in the usual battle of two. So each seat has a fixed place counted from the bottom, and new rows appear above.
A seat that changes hands takes no vote for 1.5 s.

## One link for an evening

A room's battles lie in any shards, so a look-up by room needs a directory or a question to them all. Results keep `next`, so the page follows that chain, with no change to the server. It cannot find a battle that no `next` names.

## A review of the styles

A model that had not written them tried 28 odd styles in six layouts each, and looked at pictures and screenshots. Nothing crashed, and each refusal named its cause. These were mended:

- Bridges and the plain panel showed hosts in place of teams, and logarithmic bars. So a bar could fall when the cards came back.
- A long word for `muted` pushed out the host's name, and the gold crown vanished on a light background.
- With `top_percent` 20 at 320x520, vote buttons lay over "Unmute", so a tap there was a vote.
- With `result_s` 0, the player could move on before it had read the winners, and spectators never saw them.

## Back from the background

After 110 s with the browser stopped, six hosts' picture took 6.1 s on a busy machine, since the player took 440 bridges and passed over them. Joining anew takes 0.7 s. Each is one run.
The client's own runs stay gapless. Only the player skips, once its first bridge is 15 s old.
