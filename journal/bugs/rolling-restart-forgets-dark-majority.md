# A rolling restart forgets a majority that is cut off

Open.

- **Found by** a model-made test of the close's fixes. Release 0.7.0 has it too.
- **Shows:** 130 of 175 viewers are cut off. The edges restart, and then the stage members one by one. The battle closes on time as `exact`, and all 8 timely votes are `closed`. With 5 of 25 viewers heard, it holds.
- **Cause, not traced:** the census's stranded voters do not outlast the members. The log's count of sockets binds only a leader whose census was wiped out, and is no help here. The other count ends at 64, which 33 voters satisfy.
- **Test:** `tests/bugs/record/rolling-restart-forgets-dark-majority.mjs`, which is expected to fail.
- **Tried:** holding every new leader to the count of sockets. The case then held in three runs of three. It was not kept, since [that rule forced closes](few-return-after-a-full-stop.md) when a crowd left during a rolling restart.
- **Left to try:** finding which leader lowers the count, or forgets that it is owed, while its census still has the stranded.
