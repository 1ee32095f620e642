# Viewers had no picture from slow or silent mixers, while others idled

- **Found by** the simulator. Both tests had been eased.
- **Showed:** no picture while a battle's 16 mixers were down. With three mixers at a fortieth of their speed, viewers got 44% of the pictures where 75% could be made, and one mixer did nothing.
- **Cause:** a stream knew only its 16. A saturated mixer reported a load of 0.2, and so took more: the estimates always counted as 0.3 s of evidence, and each job could show only four times the average slowdown.
- **Fix:** once all its mixers are silent, a stream tries the others, 32 or more at a time. The estimates count only as far as the threads were idle, and a job may show four times the slowdown of the one before it. Viewers now get 71%.
- **Test:** `DeliveryOnTheLastMixer`, which spares any mixer again, and `OverloadedMixers` with three.
- **Cost:** a node that has lost all 16 opens links to more. Nothing changes while one of them answers.
