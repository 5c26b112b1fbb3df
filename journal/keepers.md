# Losing both racers

**Problem.** Only the racers had snapshots. With both killed, the nodes that stepped in read the run from its start: 18 s in a run of three minutes at 500,000 messages a second, and more with each minute. The target is 5 s at any age.

## Options

| option | outcome |
| --- | --- |
| A third racer | Not built. It needs no transfer and is warm, but adds half to the CPU and memory of checking, and in a spread run it takes a node from another share |
| Copy each snapshot whole | Not built. A checker's files grow by gigabytes an hour |
| Copy the changes of the usual snapshot, every 30 s | Not built. A cold JVM would have up to 30 s to catch up, and takes 3 s for 5 |
| Put snapshots in the ledger or the store | Not built. Three synced copies of a cache |
| **A keeper fetches the changed pages, and the racer takes snapshots as often as its work calls for** | Chosen |

Pages are copied on write, so a snapshot's new pages lie where the one before has none. The keeper writes them in place, and its old manifest stays valid until it stores the new one.
That matters, since the usual reason for a copy to break off is the very failure that it is kept for.

The spacing goes by the checker's working time, which is what the keeper would have to do again. A cheap run thus costs next to nothing more. The second racer is the source, since nobody waits for it.

## Measured

One run each, on six nodes of a shared machine of 32 cores, at a load average of 80 to 450. `measuring/benchmarks/fault.py racers-lost` does the like.

| load | the run's age | longest delay | level after |
| --- | --- | --- | --- |
| 500,000 messages a second | 180 s | 3.4 s | |
| standard, before slabs | 60 s | 3.8 s | 4.8 s |
| standard | 55 s | 2.8 s | 3.5 s |

In the last, the keeper had its job after 0.3 s, and could read history after about 1.1 s. The rest is a backlog on code that the JVM has yet to compile. No older run was tried.

While nothing fails, at the standard load, the keeper receives and writes 14 to 17 MB a second. That is three or four times the history, and about 0.05 of the application's traffic: changes are scattered, so most pages differ by a few words.
It took 0.18 to 0.20 cores, where other nodes with no job took 0.11 to 0.21. The second racer took 0.54 to 0.69 beside the first's 0.55 to 0.68, and is otherwise about 0.1 below it. The median delay was 15 to 21 ms. Three nodes have no keeper, and pay nothing.

Not tried: packing the pages; mirroring the run on the keeper, which would save up to 0.8 s; and warming its JVM with a rehearsal.

One later play had 150,000 messages a second, and six nodes on four cores at a load average of 150. Every answer was right, but the longest delay was 15.8 s, of which about 10 passed before another node's first step.

## Stepping in for no gain

A third node stepped in after 15 s when a late host held both racers up. It had the same outage to go through, and began later. It now stays out while both name a host as their holdup.
A racer whose store lacked copies also counted as behind. But a checker reads a mirror, which fetches what any store offers. So it now counts as behind only if no store offers the missing bytes.

## Wrong guesses

- **A keeper that has missed some snapshots can add up their changes.** The second of those reuses pages of the kept one, so the manifest had to go first. A test in which every copy broke off left it with nothing. It now copies everything, beside the old one.
- **A source that does not answer should be replaced.** Each node lays its pages out differently, so a pause of a second meant a whole copy. The keeper now waits 5 s.
- **The others can step in as before.** With two racers down, three nodes did, and one seems to have read from the start, since the keeper was waiting for history and so did not count as a lender.

## Slow and far racers

The ledger already says which nodes are slow, with a delay before it clears one, so the placement just reads that. Ranking such nodes last was not built: with bounded loads it would shift other shares too.
A slow racer is replaced after all seats are dealt, and only by a node with none. With the leader 80 ms away, and then with syncs of 40 ms, the median delay was 18 and 20 ms, against 19 with no fault.
