# The checker with matches, regions and 250 ms segments

A model that wrote none of the product extended [the checker](../tests/checker/README.md), and ran about 45 records on three shared cores. No acknowledged vote was lost, and no final or winner was wrong.

| It found | Cause | Fix |
|---|---|---|
| A close 0.28 s early | The first cut after a start was late, and the next on time | That cut holds the clock |
| A host's frames went back | A paused edge delivered a chunk after she had left and been seated again. An empty seat forgets its feed's rank | The shard keeps the last ticket of her ended feeds |
| 3 s without a picture at a battle's start | The last segments of a battle of 250 ms were charged at the next one's 1 s | Each segment keeps its duration |

A wrong guess: the third first showed while two runs shared the cores, and was put down to that. Alone it came back in three runs of three. Grouping the stalls by the battle before them gave the cause.

Six breaks were the checker's own:

- A read has the points of its newest cut, so just after overtime begins it need not show the tie.
- A banned viewer cannot learn whether its unanswered votes counted. That misled the check of the final, and that of answers' times.
- A close may be over 65 s late while its own region is down.
- A stored result has its battle's first tag again.
- The bitrate's window looked at only 200 segments for the highest rung, and bridges used those up.

One check still breaks now and then after a long isolation: a viewer who is catching up on bridges has a tap refused with `timeout`. The refusal comes within the promised 2 s.
