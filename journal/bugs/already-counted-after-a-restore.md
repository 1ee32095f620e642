# A new vote was once answered `already_counted` after a restore

**Not a bug,** as far as could be shown.

- **Found by** one run of a model-made test that restores every machine.
- **Tried:** nine more runs on 0.5.0 gave only `counted`. Rolling restarts without any restore gave `already_counted` to 2 of 768 first attempts, and the final had exactly 768 points.
- **Likely cause:** an edge sends a vote again when its lane changes leader, and leaders move back in the seconds after a restore. Both verdicts mean that the vote counts once, and the protocol now says that a first attempt can get either.
