#!/usr/bin/env python3
"""A bulk gift for the next guest waits at a paused edge. Its retry comes before her seating, and the edge wakes after."""
import os, signal
from concurrent.futures import ThreadPoolExecutor
from rig import CONTROL, Bulk, main, points


def case(fleet):
    fleet.plan(1, edges=2)
    fleet.up()
    battle, gift = fleet.battle(), [(os.urandom(16), 2, 1000)]
    first, paused = Bulk(fleet), fleet.edges[0].process
    # All else goes to the other edge.
    fleet.edges.reverse()
    paused.send_signal(signal.SIGSTOP)
    late = ThreadPoolExecutor().submit(first.cast, battle, gift)
    retry = ["retry"] if CONTROL else Bulk(fleet).cast(battle, gift)
    fleet.insist("PUT", f"battles/{battle}/hosts/cy")
    paused.send_signal(signal.SIGCONT)
    late.result()
    again = Bulk(fleet).cast(battle, gift)
    final = points(fleet.final(battle, "close"))
    nobody = Bulk(fleet).cast(battle, [(os.urandom(16), 3, 1000)])
    return (
        (retry, final, nobody) == (["retry"], [0, 0, 1000], ["unknown_host"]),
        f"it is answered {retry}, then {again}, and the final has {final}. After the close, one for nobody gets {nobody}",
    )


main(case)
