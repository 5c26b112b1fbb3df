# Pages that wait

**Problem.** A checker of 10,030 processes that fell some seconds behind left its pages, and read the stores one history at a time. That is [several times slower](thousand-machines.md#headroom), so it stayed behind.
Reading the code showed three ways in, and a longer queue had closed none of them:

- The queue overflowed.
- A host sent long pages while the queue was an eighth full, of any pages.
- A few bytes came in no page. Their history was then read from the store *to its confirmed length*, though the queue had all the rest.

## Options

| option | |
| --- | --- |
| **chosen:** the checker's queue goes on in a file, and only what no page has is read from the store | The same on three nodes and on twelve, with no new message. The file is a cache with checksums. If it fails or the disk is short, all comes from the store as before |
| holders keep their pages by number for a minute | Not built. It would also serve a checker that starts from a snapshot, but every holder would pay for it all the time, and every mirror would fetch twice |
| the queue in the node's inbox | Not built. The checker would not know the confirmed lengths, on which losses and lateness depend |
| batched remote reads, and open segments | Not built. Reading by Lamport time also took two to ten times the effort, as below |

## Measured

`soak --transport memory --scale 16.67 --seconds 10 --warm-up 22 --pairs 0 --seed 41`, with the application and all nodes on one idle machine of 32 cores. Each cell is one run, read from both racers' `pace` logs.
Runs that were behind were stopped after a minute.

| load | before | pages on disk, written by the checker's own thread |
| --- | --- | --- |
| seven nodes, one share, 9M | 282 of 1,202 plants were unfound when the measured time ended; up to 240 MB behind | level; p50 75 ms, p99 209, no miss |
| three nodes, 12M | 0 to 5M records a second; 1,600 MB behind at the end | 11 to 13M at best, and no read of the store after the first six seconds; 670 MB behind |
| three nodes, 15M | 6 to 12M until the queue overflowed, then 0 to 6M, mostly at an effort of 12 to 65 a record; 1,500 and 1,900 MB behind | 12 to 14M at best, at an effort of 5 or 6; 800 MB behind |

The old build counts queued bytes twice once it reads the store, so its lag is up to 400 MB too high.
So the trap was gone, but three nodes still did not hold 12M, which is 13.7M records a second. The checker's own thread took about 200 ms of each second beside its tasks, where it takes 60 while the queue is in memory.
Writing and reading the file are therefore tasks, which run beside decoding and transposing. That step was not timed.

In `WaitingPagesTest`, catching up takes 1.07 times the live effort, and no read of the store.

**What failed.** At first only a swamped checker held its pages back while it fetched missing bytes. Otherwise the pages went on, their pieces for those histories were of no use, and those had to be fetched too: 2.2 times the missing bytes in that test.
Pages now also wait for any backlog that is shorter than the queue, and it is under 1.25.

## What is left

- Five nodes with 1,800 processes on ten overloaded cores spilled up to 276 MB. All 1,200 plants were found and nothing else, but 538 only after the service had ended.
- Bytes in no page are still read one history at a time, though only once: after a start from a snapshot, or a stall longer than the 0.3 s for which a stream keeps its pages ([now 5 s](thousand-machines.md#a-stall-of-a-third-of-a-second) for a mirror).
- A search that looks behind the slabs and the mirror's cache waits for another node, for each block.
- Each checker of the new build lost about 0.7 s on its own thread some 15 s after its start, and on three nodes up to half of each later second. Neither was profiled. The first resizing of its caches and the first snapshot fall at those times.
