# Why a cell without a spare member still waits

The known issues list five cases in which members A and B of three run, C is dead, and the cell waits. All keep the data. This page is reasoning only, made for 0.12.0. Nothing was built.

## B has crashed, was suspended, stopped while cut off, or lost its keeper

In each, no running process knows how far B had got. Take two histories in which A hears nothing for a while:

- B and C elect a leader and commit a vote. C dies. B is restored from a backup of the moment at which A last heard it.
- C dies at that moment, and B crashes and returns on its own disk.

A and B hold the same bytes in both. One old disk of three is within the promises, so they must not elect in the first. So they cannot in the second.

A could know that there was no such while, if it has led without a gap longer than an election's timeout. That would let a timer decide whether a vote is lost, and a paused clock breaks it.

## A and B were stopped at once

Here a fix seems possible. Each could write the other's [held vote](../docs/storage.md#starting) to its disk, and delete it at its next start.

- In a cell of five, two backups from that stop are a minority, and would give each other their old votes back. So a majority would have to show the same stop.
- A whole cell that is restored from backups of one stop would then go on without an election by all. But only that election makes a stage doubt its log, ask its lanes and begin a new era. So the restore would give wrong results in silence.

It needs a third kind of election, which admits a majority and counts as a reopening, and its own model in `spec/roll.pml`. That is a risk to every vote, for a wait that ends when C is replaced. It stays open.
