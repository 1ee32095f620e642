# Stopping took 10 s or 19 s

**Found by** a model-made review, and a model-made test of cases that other projects have met.

**How it showed.** When all machines stopped with gifts under way, one stage member waited out the whole drain. With silent name servers, a stage node stayed for 19 s after it had drained.

**Cause.** The member had passed votes on to a tally that had stopped, and waited for their answers. Asio joins its look-up thread at exit, and a look-up cannot be cancelled.

**Fix.** A node that drains waits 3 s for the answers to others' votes, by when their senders have tried another way. Names are looked up on detached threads.

**Test.** `tests/bugs/operator/all-machines-stop.py` and `tests/bugs/field/silent-dns-delays-exit.py`.

**Cost.** Votes that wait longer in a backlog are sent again.
