# What a pass of the index costs

**Problem.** Every checking node reads the whole run, so the index bounds both a burst and a spread run. On separate machines `soak --profile` gave it about 400 ns a message for each node,
where a replay gave 125 to 190. Six nodes of 8 cores fell behind at 15M messages a second, and left half of their cores idle.

**Result.** A backlog of 10,030 processes takes 35, 36 and 42 ns a message on eight threads with the lock watch, where it took 40, 45 and 44 in turn with those. A first, single pair had shown twice that gain. On one thread the index is about a seventh cheaper. The aim was to halve it.

Figures are ns a message. `big` has 10,030 processes. Unless they say otherwise, they are from the second replay in one JVM, so that the compiler has finished, on reserved cores of a busy machine.
The same build differed by up to 15% between runs there.

## The threefold gap was not the node's

A real racer of `soak --shape fleet --shippers 30 --retain 60` was sampled for 28 s, on the machine that made the replays. Its index took 140 to 170, and the replay in pages of 300 hosts 190.
So no cost of a live node was missing from the replay: not its small steps, its store or its threads.

`--profile` divides samples by the package of their top frame. Searches read rows through classes of `index`, and were 38 to 43% of that row. That leaves about 240 for the other machines, which were slower.

What a replay on one thread had hidden was the cost of threads:

| `big`, the lock watch, a backlog of pages | one thread | eight: CPU | eight: elapsed |
| --- | --- | --- | --- |
| encode, count and sort by sender | 62 | 86 | 14 |
| merge the tasks' hearers, and write their rows | 13 | 31 | 10 |
| list the rows, and the landmarks | 14 | 20 | 7 |
| the rest of the index, and the collector | 13 | 16 | 10 |

Each of 16 tasks had sorted its own receives over all senders, so a sender's 30 hearers came from 16 places. And one thread searched a landmark's past while seven waited.

## What changed

Each row is one pair of runs.

| change | measure | before | after |
| --- | --- | --- | --- |
| The encoder appends each message to one of 32 partitions by sender. A task sorts one partition at a time, in its cache | `big` on eight threads: CPU to encode and transpose | 133 | 99 |
| | the same on one thread | 71 | 69 |
| A row's entry is noted as the row is written. No page is read again to list it, and news is not copied through a page | `big`: listing | 7.3 | 3.4 |
| A landmark's followers are sought in the receives that the encoder has at hand, and its past beside the next pass | `big` on eight threads: the longest task while no shard runs | 6 | 2 |
| **Those three together** | `big` as a backlog on eight threads, elapsed, with the lock watch, in that first pair | 52 | 37 |
| A change that is not the first of its kind is counted in a loop with no call | `big`; the fleet | 5.4; 6.8 | 3.0; 2.5 |
| The closed cut has a heap of words | the fleet, in five steps a tick | 22 | 12 |
| A change's elapsed time and key are decoded with no branch, and a run of receives is left sooner | decoding alone: the fleet; `big`, the best of three | 18.6; 14.4 | 16.8; 13.1, which is within the noise |
| Landmarks are put off, up to fourfold, while few questions miss them | `big` with no watch; with all | 4; 4 | 1; 4 |
| The pass's tasks copy the pieces of new pages | `big` behind, with pieces of 20 messages: the checker's thread alone, to take pages. The sum stays the same | 8.1 | 2.7 |
| A walk's next span is encoded beside the shards | not shown by itself. Encoding it had been a quarter of each step | | |

The next table has all of the checker but its shards, on one thread, before and after all changes but the copying of pieces. In the first column two JVMs shared one core, with no watch, once.
The others are three pairs side by side, on a machine at a load of 120 to 150.

| replay | one core | before | after |
| --- | --- | --- | --- |
| the fleet, from 300 hosts in five steps a tick | 163; 139 | 187, 195, 206 | 172, 168, 193 |
| `big`, 400 ms at a time | 156; 101, where other runs of the first gave 100 to 110 | 130, 129, 154 | 136, 102, 92 |
| standard, from 60 hosts | 69; 60 | 97, 75, 99 | 108, 83, 72 |

On a calmer machine, what follows the encoder took about 40 in `big`, 50 in the fleet with one step a tick, and 80 with five. The aim was 55.
`check` took 3.0 to 3.5 s on 500,000 messages with either build, with or without `--explain`, and printed the same.

## Catching up

Each of these is one play of `fault.py`, with three nodes and the service on the same eight cores. So none compares with [the earlier ones](one-way-in.md#on-nodes-of-four-cores), and both goals are still missed.

| play | level after | what takes the time |
| --- | --- | --- |
| `host-late 30`, before the walk was encoded beside the shards | about 6 s, by the racers' logs | The walk, at 11M messages a second |
| the same afterwards, while other work took those cores | 10.5 s | |
| `cluster-late 60` | 19.5 s | About 6 s to start, and 5 s in which the compiler brings the pace from 2M to 10M. It ends at 20M |

In the last, a record of the backlog cost 50 to read from the disk and encode, and 21 to transpose. A live one cost 40 and 19.

**A fleet that never caught up.** On six machines, 75 of 300 hosts were cut off for 30 s, and both racers then fell 150 s behind. One spent 33 of 35 samples waiting for single blocks, for wide proofs.
Their scratch had grown to 5 GB and left 1.1 GB free. A mirror's cache takes a quarter of that, and drops its oldest files, which are those that a watch that is behind reads. So each block was a round trip.

Once blocks of a sixteenth of the histories, near one Lamport time, have each taken 0.3 ms or more, `FarBlocks` now announces that time's blocks of all histories. The store fetches those together.
`FarStoreTest` allows a watch that sets out among 200 histories 40 round trips, where it allowed 220. **It has not been tried over a real network,** and this machine's kernel cannot delay packets.

On loopback it gained nothing. Six nodes with no cache on disk played the fleet at half its scale, and a quarter of the hosts paused for 40 s. The machine was at a load of 100 to 135, and the builds took turns.
With it, one run was not level after 45 s and one was after 28; without it, after 35 and 29. The stores' traffic was 0.32 and 0.26 of the service's, against 0.20 and 0.23. Every answer was right.
In a replay with far histories it [saves a third of the waits](following-a-rereading.md#hosts-return-one-by-one).

**Why the scratch grew is not known.** A replay of the fleet with a quarter of its processes late ends with 280 MiB. That replay shows what else to mend: a quarter of the shards' time goes to `HistoryScans`,
since in a walk every shard goes through all events by process, to find its own. The pages that a walk builds could have lists of changes, as new ones do.

## Why stores do not encode

The design had stores encode each page once, so that a node would only transpose. It is not built, because it would gain too little:

- On six machines with `--spread 3`, at 15M messages a second, decoding and encoding were 21% of a node's samples. That allows 1.27 times at most.
- In a replay they are 43 of the index's 83. But a node would have to unpack the rows again, for about 5. It would get 8 bytes a message and not 3.4, at 3 ns a byte. And twelve nodes would share two encodings, at 7 each.
  That leaves a gain of about 17, by this estimate.
- It needs numbers for processes and flags in the ledger, peers in the pages, and a second way to fetch old history.

So a page is no longer one array that could be sent. The class for it, with its seven sections, is gone.

## What lost

| tried | result |
| --- | --- |
| Finding a receive's length by counting zeros; or first splitting the records, and then decoding them in a second loop | 19.6 and 19.9 for each receive, against 19.4 for the present arithmetic with the same checks left out. Splitting alone takes 14 |
| Profiled branches, and the JVM's usual inlining, in place of a node's flags | 121 and 140 for the index, against 129, in first replays. That is about the noise |
| Passes of 256 and 512 bytes a history, and not 128 | With the lock watch, 32 and 30 elapsed against 34. With all watches 52 against 55, but the effort rose from 6.1 to 6.3 and 6.7, and the heap by up to 150 MiB |
| Loading each history's buffer ahead, as a page is taken | 8.4 against 7.4. The time is in growing the buffers |
| Landmarks always four times less often | It saved 3 in the fleet, and the effort rose by 1%. But loads with no go-between need them, so their number follows the questions instead |

**Not built.** Decoding a piece in the page that brought it, with no copy. The copy costs 2 in the fleet, 1 in a busy `big`, and 5 in a backlog of small pieces.
A history's pieces would then pin their pages, and a record across two pieces would need a second way.

**Kept.** `Rereading`, `Revisit` and `Walk` use the cursors and tasks of new history, and only decide when and how far. Without them a walk reads blocks, which have no hearers.
`KeySpelling` could give way to one gap for every run that mixes probes' versions. But such runs that are sound today would then end `incomplete`, stored ones too.

## What stands in the way

The profile is flat. In `big` on one thread: decoding receives 12, events 14, looking up, packing and dividing the receives 15, transposing 17, lists and counts 7, landmarks 4, and the rest of the encoder and of the index 14.
A fifth of all records are events, and each ends a run of receives at a branch that cannot be predicted. Only splitting the bytes into records, and decoding the events, takes 14 for each receive.
So a node of 8 cores spends at least 10 elapsed on the index alone, where 50M messages a second leave it 20 for everything.
