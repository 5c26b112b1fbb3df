# Zones, stand-ins and absent nodes

## The problem

A group had three fixed holders. With two of them down, its host shipped nothing: 63 s of delay for a 60 s outage, with four of six nodes and the ledger up.
Nothing knew of zones, so each third of nine nodes held two copies of 11 to 18 of the 64 groups. And a dead node's copies stayed at two until a user removed it.
[Storage](../docs/storage.md#zones) has the mechanisms. This page has the choices. The options that lost were reasoned out, and not built. All figures are from four cores of a shared machine.

## Who picks a stand-in

| option | for | against |
| --- | --- | --- |
| The ledger, by a new epoch | one mechanism for short and long outages | it needs an election first if the leader was hit. Every pause would start a copy of all history. The ledger cannot see that one host cannot reach a store |
| A store forwards for its silent peer | shippers need no more links | nobody forwards when all three are silent |
| **The shipper** | it has the unconfirmed pages, and already sees a full disk, a pause and a cut alike | stores must find bytes that no placement predicts |

The live path needed nothing else, since a mirror already counts the positions of all stores. The rule that fed a displaced store after a join went: that store is just a stand-in that lingers.

A stand-in comes at the first silent holder, and not only when fewer than two work. A second failure then costs nothing, and new bytes never have just two copies.

Stand-ins could make an overload worse: if all disks are slow, all look silent, and each would get every page. So patience doubles the quickest store's last wait, and a stalled stand-in gets more only when it has synced all that it has.

## Finding the bytes

Dynamo's stand-in keeps a hint of whose bytes it has. Here the history's id is the hint, so the store's files did not change. What was missing is that a store offered a history only up to its first hole, and a stand-in has only bytes behind one.
Offers now list all extents. That replaced a patch by which a displaced store fetched old bytes merely to be able to offer its new ones. It also ended a limit: a surplus copy behind a hole that nobody can fill now goes, and the simulation lost its exemption for it.

Waiting for a holder to collect all would have kept reads simple. But a full holder never does, so reads and listings are joined from several stores. With that, a node that joins a cluster of full disks helps every run.

A surplus copy goes only once the holders have read it back. They read from the oldest segment at full speed, so a stall of a second would have had three nodes read a whole run. They now start at the newest, and keep to 32 MiB/s unless a leave waits.
The two minutes of grace count for the segments that were verified, or a store that stands in now and then would never drop any.

## Zones count when confirming

Placing holders by zone is not enough. A holder that is only slow and its stand-in are in the same zone, and both sync the page. With the rule for confirming taken out, the simulation found bytes in one zone alone in 1 of 200 seeds.
The rule lapses when fewer than three zones are present, since the ledger may by then have its majority in one.

A leave needed no change. Only holders verify, and those are in different zones.

## Who is absent

One node's word would let a single broken link move copies back and forth, and each move is an epoch that restarts a leave's reading. A vote among members needs a majority of them, which may be more than the ledger needs.
So the suspect is asked, through the ledger. A minute is longer than a restart, and costs little, since only old bytes are at two copies meanwhile.

A lost zone of three adds half to every other disk. Full disks stop detection and a missing third copy does not, so that copying stops first.

## What it gains

Seven nodes, 150 processes and 600,000 messages a second, one run. All 4,951 planted violations were found, and nothing else.

| fault | longest delay |
| --- | --- |
| none | 29 ms |
| two holders paused | 319 ms |
| two holders with syncs of 2 s | 329 ms |
| all three cut off from the host | 346 ms |
| two killed for 90 s, while two nodes each fetch the 75 MiB that they lack | 65 ms |
| syncs of 400 ms on all nodes | 8.1 s. The ledger had no leader |

The copies were back at three within 64 s of the kills. Most surplus bytes were gone 140 s after the return, and all after 260 s. A copy of many gigabytes was not tried.

Two holders down for 60 s, of six nodes, now delay a detection by 49 ms at most. Each zone of nine nodes down in turn costs 119, 69 and 441 ms.

## What it costs when nothing fails

No message, link or write is added. An offer has one more byte for each history, a shipper looks at its streams ten times a second, and each node has one more agent that wakes five times a second.
Cores at the same load, with three zones, before and after:

| | all nodes | the shipper |
| --- | --- | --- |
| three nodes, both versions at once on the same cores | 0.83, 0.62, 0.62 to 0.88, 0.64, 0.64 | 0.061, 0.054, 0.058 to 0.061, 0.059, 0.060 |
| three nodes, in turn | 0.64, 0.69, 0.62 to 0.68, 0.75, 0.74 | 0.056, 0.057, 0.053 to 0.060, 0.066, 0.058 |
| six nodes, in turn | 1.01, 0.97, 0.91 to 1.12, 1.04, 0.99 | 0.062, 0.058, 0.061 to 0.061, 0.064, 0.059 |

The guess was no cost that could be measured, but the nodes took more in all nine pairs: 3 to 7% side by side, and 5 to 19% in turn, with a shorter warm-up. About 0.01 cores of it are on the stores' threads, which compare zones at each position.
The rest was not traced, and the three mechanisms were not timed apart. The median delay differed by 2 ms at most.

## Wrong guesses

- A read that no store could serve was taken to mean that the bytes were gone, and closed the checker. But a mirror knows that a page is confirmed up to 100 ms before its stores do. When a zone took both racers, two of the three checkers that stepped in failed on such a read. It is now repeated for a second.
  The same lead let [a detection be listed before its bytes](bugs/detection-ahead-of-its-stored-bytes.md).
- A stand-in first asked its peers about the group at its next survey, up to a second later. Until then it could not tell that its pages were confirmed. It now asks with its first page.

## Not done

Stand-ins keep no sightings. While no store that answers has a history whole, `status` shows no lag for its process.
