# Which of a host's devices is live

**Problem.** An encoder that a host had left running dialled again and put its unattended camera on air. 0.10.0 remembered such an encoder for 30 s in the node that had disconnected it, by token, protocol and IP address.
Twelve cases on real processes had each added a rule to that, in five files, and four were still expected to fail. A broken connection or a stopped node made the dial look new.
So did a balancer with two addresses: in a model-made trial her phone lost the seat after 2.7 s with ffmpeg (3 of 3), and after 5.2 s with OBS 29. The simulator could not run any of it, since the rules lay between the sockets.

**The rule.** A redial and a new start send the same bytes, so neither is a choice. A token that she has never used is one, and so is a tap. `src/common/feeds/devices.h` has the rest.

## Where the memory lives

Only the last row was built. The others lost on paper.

| Option | Why |
|---|---|
| In the node, with the address left out of the key | It closes the balancer's case alone |
| In each battle, passed to `next` as bans are | An encoder's token names a room, and it feeds every battle that seats her. A rematch is mostly created before it is named, and many battles never are. The encoder would be on air before the list came |
| In one shard for each host | Every start of a feed would need two cells, and one sick cell would keep other cells' hosts off the air |
| **In each battle's log, merged through her desks** | The battle's own shard decides, and needs no other. The copies merge in any order, so desks and senders can pass them on |

A shard also keeps what an ended battle knew for 30 minutes, and tells the desks each second, if she has left or picked an encoder. That covers a restart of every ingest node in a break. A desk that has just started waits 1.5 s for that word.

**What remains.** The first offer to a new battle is judged without the past only if all of these meet: her connection has broken, both her desks have restarted, the new battle is in another shard, and the earlier shard has not reached a desk since.
An encoder that was disconnected during the whole battle in which she first used an app is known only to the desks. So a restart of both forgets it.

## As long as its token

From format 12, both of those gaps are narrower. An encoder can dial for as long as its token lasts, and was forgotten after an hour. So a shard now keeps every host's encoders until their tokens expire, for 30 days and 20,000 hosts at most.
A battle in which she uses only an app says so to her desks, and they tell it of her encoders. So a log has that she has left them.

| Telling the desks | Verdict |
|---|---|
| All of them each second, as for the first 30 minutes | It grows with a month's hosts |
| When a desk starts or changes | A leader need not have a link to an idle ingest node, so it can miss that |
| **200 hosts a second in turn** | Up to 200 it is as before. At the bound, two desks that restart together lack some for 100 s |

The first two lost on paper. The cost is a tap: a host with a lasting stream key who has once used her phone must pick her encoder on the next evening.

## Two encoders with one token

Nothing tells them apart, so one of them can always pass for the other's redial.

| Option | Why |
|---|---|
| The newer takes over, as in 0.10.0 | The older dials again and is then the newer |
| The newer takes over once, and only that connection may have the seat | Each hiccup of a phone's network would then need a tap |
| **The one that sends keeps the seat, and the other is its spare** | It is what a primary and a backup need. Only a person's pick between the two pins a connection |

The cost is that a second encoder with the same token and protocol no longer takes over by itself.

A displaced encoder is still disconnected once, which is the only way to tell a person at OBS. Its redial then stays connected.

## What the seeds found

`HerDevices/Evening.*` plays 12 turns of a host and her battles, each with a fault, on the real ingest logic. It fails for a frame of a device that had lost the seat, and if the chosen one does not come back.
Of the first 1,200 seeds, 10 failed. None showed a wrong device. In each, the encoder that she had chosen stayed off the air:

- A shard kept only battles in which she had left an encoder. So after all desks had restarted, an older shard's "left" outlived her later pick. Picks are now kept too.
- An encoder that got the seat back by a redial marked all others as left, also a new one that had yet to ask. It now marks only those that a shard has dated.

After both, the same 1,200 seeds passed.

Each part was then left out by itself, on 300 seeds and 19 stories:

| Without | Seeds that fail | Of those, with a wrong device on air | Stories that fail |
|---|---|---|---|
| Nothing | 0 | 0 | 0 |
| The desks' memory | 86 | 71 | 10 |
| A shard's memory of ended battles | 50 | 50 | 1 |
| A new desk's wait | 0 | 0 | 1 |
| A new encoder's word that she has left the earlier ones | 0 | 0 | 1 |

The seeds have one battle at a time and no twins. Only the stories cover lobbies beside a battle, spares and the upgrade.
The upgrade's stories found one more bug: an encoder that had gone on air before `finalize` had no date, so its next dial passed for a new one.

## Before `finalize`, and a pick just after a break

| Wrong answer | Options | Built |
|---|---|---|
| In format 10, a left encoder's redial took the seat after its node had restarted or its connection had broken | Announcing it to the desks for 30 s covers neither a restart of both desks nor a break, which looks like her starting it anew. Distrusting dials at a young node needs the same wait and covers less | No dial displaces an app that is sending. The desks' old notice of a rival tells an encoder from an app. She can still move to an encoder by stopping the app first |
| Of two encoders with one token, the displaced one's "left" also held for the live one after `finalize` | A mark that only the connection keeps would let it go on air as a spare | In format 10 each dial that goes on air counts as a pick, and the displaced connection pins its twin |
| A connection that had just broken passed for a twin of its redial | Counting as twins only those whose offers overlap would miss a true twin for a second, and put it on air later | A connection that ends withdraws its offer |

### Why the last two cases stay

- **Before `finalize`,** a left encoder that dials while no app is sending looks the same as her starting it anew, which is 0.10.0's only way to go on air with it. That release's edges have no call for a pick, so refusing the dial would lock her out.
- **A pick within 5 s of an unnoticed break.** The broken connection and a true twin whose uplink has just failed send the same bytes, and either is followed by a dial with that token. Unpinning the pick when the other connection times out would let the true twin on air unattended. The present rule errs towards off the air, and costs her a tap.

## An app that took the seat back

A test of the hosts' page timed out once on a busy machine: she had picked her encoder, and the page never said so.

| Guess | Trial | Result |
|---|---|---|
| Any load does it | 80 plays on four cores, five at once, 30 of them beside 28 busy loops | All passed. The scheduler favours processes that sleep |
| The page offered her the encoder's dying connection | 25 plays with its questions delayed by up to 1.1 s | It was never listed |
| Her first StartFeed was slow | The stage paused for 2.5 s at her tap | The same timeout |

The page had given that connection up for another edge's. Such a connection can still start late and displace its successor, so for 30 s a client took `displaced` for that, and went live anew.
That undid her pick, and disconnected her encoder. It equally undid *Take me off air* and a second tab's *Go live*.

| Option | Verdict |
|---|---|
| Date the repeat by the connection that was given up | That one can be dated up to 8 s later, so the repeat would still beat a pick in that time |
| Say in Goodbye whether an encoder has displaced the feed | It leaves the second tab |
| Name each going live by a random number, and give all its feeds the date of the first | Built. The client's rule stays as it is, so it also works with edges of 0.10.0 |

Three tests of the page now lose the first StartFeed. Each failed without the fix.
