# What machines ask for, and who has a name

**The problem.** Model-made tests found over a dozen bugs with one cause. The fleet file stored nodes, and the writer guessed from them what a machine had asked for, whether a region had a proxy, and whose a name was.

## Options

Version 3 keeps each machine's last options and each region's proxy. A wish is met if the page has its address, state and options.

| Option | Why not, or why |
|---|---|
| Derive all of a machine's nodes from its options at every grant | It undoes the operator's edits, such as an edge's own `url` or a drain |
| Change what follows from the options that differ | Chosen. Without edits it gives the page of a machine that joins afresh, which 12 random histories of 25 restarts check |
| New fields in the message's `Page` | An edition that passed through a machine in format 11 would lose them. They are only in the page's text, which a machine parses when its own page changes |

Messages have format 12 once a machine's nodes or its edition do. Its files keep format 11.

## Names

| Option | Why not, or why |
|---|---|
| A folder remembers its own addresses, and gives up if the name is at another | It needs no new key. But a pod has a new address after each backup, so every restore would be refused |
| The page has the folder's random name | Chosen. A backup has the same one. `--replace` writes a new one, which the machine at that address takes, so a carried copy differs from its original |

A folder first claimed the name as soon as it was at the listed address. The random faults then refused machines that had got an empty disk and moved before the writer had noted it. Now it claims only what the page shows.
After that, 6 of 740 further seeds still ended with a machine that did not run. So a folder at the listed address now takes the page's name, and only a move by a folder without a claim changes that.
The cost: a backup from before such a move is refused at yet another address, until the operator deletes its claim. Nothing tells it from the machine that was replaced.
One of 320 further random histories ends that way.

A model-made test of the change found four faults in it:

| Fault | Now |
|---|---|
| A page that had never reported counted as placed by the operator. An old copy has such pages, so after a restore elsewhere the one machine with whole folders was refused, and told to empty them | Only a new random name shows a successor. A folder also knows its predecessor's, which an old copy may bring back |
| Pods that started once without their volumes took the names, and the whole disks were then refused | A successor takes the page only once its members are ready. The refusal no longer advises an empty folder |
| A public name that could not be looked up kept a whole machine down | Only a new machine for ingest alone is refused. Others keep their last address, and look again |
| A new answer for that name counted as a changed option, and undid an edit of an edge's `url` | It changes only ingest nodes |

## A keeper's clean restart

With one of three keepers dead, a second one's restart ended the writer.

| Option | Why not, or why |
|---|---|
| Before it stops, an edition names its next life, which it keeps on its disk | A backup is taken at just such a stop. Restored beside a keeper that has lagged since, it would make a majority that has forgotten votes |
| Machines that hear it override its state | It mends the drain, but not a pod's new address |
| It leaves its life and a hash of its vote with one other keeper, which gives them to one later run | Chosen. That run goes on under the life only if its disk has that vote. It costs one call at a stop |

## Checked

A joinable fleet of the real 0.11.0 with six machines was upgraded machine by machine under gifts, taken back, upgraded again and finalized. Machines of both releases joined and both commands edited meanwhile. All 3,496 gifts were in the final.
