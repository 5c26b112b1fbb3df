# A stall that would not end

**Problem.** On separate machines, a fleet's nodes stood still for about 3 s, as a profiler started. For the next 30 s the debugger took 33 cores, not 12, and the shippers over 10 of them.
Over a fifth of the samples outside the checkers were TLS handshakes, and a tenth was the ledger taking reports of clocks.

## The causes

They were found by reading the code beside those stacks. Each makes slow nodes slower.

| what happened | now |
| --- | --- |
| A host whose timekeepers or stores are silent for a second dials the other nodes. It dropped those links at the first answer, even in mid-handshake, and dialled again at the next silence | A link outlasts its need by 30 s |
| A store with 64 handshakes in hand turned further callers away. Each had made its keys already, and made them again within a second | Callers wait in the kernel's queue, for up to 20 s |
| A caller gave up after 5 s of silence, though its handshake was in the store's queue | Only the 20 s count |
| Each link had a full handshake | A host resumes its last session with that store |
| Each new timekeeper has a host report its clock, and the ledger then made a set of all hosts, three times | It is still one pass over the hosts, but makes no set |

## The gain

`soak --transport memory --scale 0.2 --nodes 6 --shippers 80` with TLS, on four cores. All nodes were stopped for 6 s. This is one run of each build, and the changes were not timed one by one.

| CPU in the 30 s from the stop, s | before | after |
| --- | --- | --- |
| nodes | 75 | 48 |
| of which the stores' handshakes | 3.9 | 1.9 |
| shippers | 54 | 45 |
| handshakes went on after the stop for, s | 16 | 8 |

Eighty hosts are too few to keep the storm going, so this shows only that it is smaller. Most of what the shippers still take falls in the stop and just after it, and was not profiled.

## What went wrong

With links kept, `SilentHoldersTest` failed: a new run's pages waited 1.3 s for the report of their host's clock. The first guess was that the request went down a link that was only kept, and the second that such a link had
been taken back unproven. A trace showed neither. The links had merely changed their order, and the request went to two dead stores in a row, which could always have happened.
A shipper now hails the other stores as it asks the first, and turns to one that has answered.

Another world of that test then lost two holders 0.35 s into a run, and the third lacked its first page. Most likely two kept links had confirmed the page, and the shipper had dropped it, before the third link was up.
While fewer than three stores take a stream, its confirmed pages now stay for 0.5 to 1 s.

## Not built

| option | why not |
| --- | --- |
| Keep a silent link for longer than 5 s | A paused store and a cut look alike. After a cut, TCP's own retries can be many seconds apart, and a new link is up within one |
| Compare a host with the extremes of the others, and not with each | A timekeeper's pass over 300 hosts was under 2% of those samples |

## One timer for both kinds of link

The router and the clock watch each time their spare links. [Moving that into `Redialer`](../measuring/experiments/lingering/in-the-redialer.patch), on top of `a0545b3c`, made `SilentHoldersTest` fail.
Its world was then played with 400 seeds in place of 20, with the holders paused.

| build | ms until all is confirmed, at 50 and 90% | seeds over 0.95 s |
| --- | --- | --- |
| `21490f1a` | 540; 720 | 7 |
| with claims of ids | 540; 740 | 8 |
| and with one timer | 540; 730 | 12 |

The cause of the four more was not traced, and the change was undone. Two seeds take over 5 s in each build. That was not traced either: the test's bound of a second holds for its 20 seeds, and not for all.
