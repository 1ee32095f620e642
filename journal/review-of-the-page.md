# A model-made review of the player's start, its page and HLS bundles

A model that had written none of this used it on real processes, in Chromium and WebKitGTK. All runs shared four cores of a busy machine, so they say little of speed. The drivers were throwaway scripts on [the cases' lab](../tests/bugs/lab).

## The opening

| Tried | Outcome |
|---|---|
| **The page comes from an edge that is cut off from the other nodes** | **It still said "Joining" after 15 s.** 0.10.0 played after 1.7 s, with a token for the battle |
| A take-down, or the battle's end, between the still and the run | Held: the still goes, and the page says why |
| A ban then | The still stays under the refusal. A new opening is answered 403 |
| A host is blanked or removed | Held: neither the run nor a new visit's still shows her |
| A gateway drops `opening`, `battle` or `inits`, cuts `picture` short, or gives an old answer | Held. The edge's answers are `no-store` |
| A gateway gives a page, a 502 or half the JSON, once | Held |
| It gives half the JSON as a whole answer, every time | The page says that the link is incomplete. Left so |

The page used to ask for the edges beside the battle, and an edge names those without its stage. The opening joined the two calls, and so failed whenever the battle could not be read.

| Option | |
|---|---|
| The page also makes the plain call | Other apps would keep the fault, and so would a token for a room, whose plain call reads the battle too |
| Give the edges once the reading has failed | That takes 2 s, which is when the page gives up its first call |
| **Give only the edges after 0.5 s without the battle** | Chosen. The page plays after 1.9 s with either token. A valid token for another room may then learn the edges' addresses, which any viewer is told |

### Mixing

An opening keeps a rendition mixed for 3 s. With six hosts and nobody watching, that grew with renditions and not with visitors, and stopped after them:

| Openings a second | Rooms and shapes | Segments mixed a second |
|---|---|---|
| 1, or about 90 | 1 | 4 |
| 12, or about 160 | 12 | 48 |

So a visit every 3 s keeps the lowest rung of its room mixed, though nobody may watch that rung.

## The page

| Tried | Outcome |
|---|---|
| Three to five hosts with long names on 15 screens from 320x568 to 1920x1080: voting, with a late guest, with the result and taken down | Held in all 180 |
| A tap every 50 ms for as long as the picture's segment had time, 0.3 to 0.8 s behind the newest | Held: 97 of 97 counted, and no button was off |
| `leader`, while the best host is in the losing team | Held, in the picture and in the tiles |
| WebKit through paused mixers, a paused stage, 5 s and 18 s offline, killed edges, the next battle, and a stall in its first second | Held: it had played for a second within 3.2 s of each |
| Markup in every phrase, in `dir` and in a host's name | Held: it shows as text. Markup in the phrases does so on the hosts' page too |
| Words that are `null`, a list, half a file, partial, badly tagged, 3 s late, dropped once, or 300,000 phrases | Held: the picture plays, in the language or in English |
| **The words' server answers 429 once** | **The page stayed English.** It now asks again |
| That server takes the request and never answers | The page stays English while the browser waits. Left so |
| Phrases of 10,000 letters | They push the picture out. Left so |

`tests/web/style.test.js` had new sizes, since controls no longer lie over the picture. They let the controls grow unnoticed by 14 px and by 22 px, where the old ones allowed about 3 px. It now measures at heights that allow under 4 px.

## HLS

Two edges were polled at different paces for two sizes, through a lobby, its start, a killed mixer, a paused stage, a killed stage, a killed edge, the close and the next battle. That was done with segments of 250 ms and of 700 ms.
All 158 bundles that both edges gave had the same bytes and tag. No line changed, no list went back or had under three entries, and no request failed. The stage's death cost one or two bundles, which left the lists.

## An upgrade from the real 0.10.0

Six nodes were upgraded one by one and finalized, behind one name that took the edges in turn.

| Tried | Outcome |
|---|---|
| An old and a new player's page that stay open | Held: both played and voted, and 9 of 9 votes counted |
| ffmpeg on an address of 0.10.0 | Held: 46.9 s of 47.4, with no error |
| The player's page from one release, and its scripts from the other | Held, both ways |
| The same for the hosts' page | It does not load, which is why [a proxy must keep a client on one edge](../docs/operations.md#edges-behind-one-name) for those files |
| *Watch without voting*, when its playlist's request meets an old edge | That lacks the address with all sizes, so the page says "Try again". It ends with the last edge's upgrade |
