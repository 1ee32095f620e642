# Clocks that were once ahead let one old disk wipe a final

Open, with no test yet. Found by a model-made test of restores and restarts, on real processes at 432f87d.

Most clocks are ahead at one start of the whole cell. All members are restored to before that start, within the time that the clocks were ahead by. Then one member is restored from the abandoned time while the cell is stopped. A published `exact` final is gone, and `status` exits 0 (3 of 3). It holds with right clocks, or if the others keep running.

Cause: `Log::term_by_the_clock` makes the wrong time a lasting term, so the abandoned log wins the election by all. `outnumbered` counts only admitted members, and after a full stop there are none. No fix has been tried.
