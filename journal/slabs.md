# The index: slabs

**Problem.** Every checking node reads every receive, so what the index costs is paid again on each node. At 10,030 processes that was about 220 ns, because each
process had [rings](windows.md) for its receives, its hearers and its events, and a step wrote them all at random. A throwaway prototype laid a step's receives out
in flat arrays, and took 24 to 29 ns.

All figures are from a virtual machine of 32 cores that other work held at a load of 40 to 300. The same run varied by a factor of two from one minute to the next.
They are nanoseconds for each receive, on one thread, with a node's JVM flags, and single runs. Only those in one row ran at the same time.

## The design

A **slab** is what one pass writes: for each process that took part, a row of its receives, a row of who heard from it, and a row of its events. Rows go one after the
other into chunks of 16 KiB, which form a ring. Blocks, summaries and clock entries are as they were.

| question | answer |
| --- | --- |
| How is a row found? | Not by a table of all processes in each slab, as in the prototype. Many hosts give many small steps, and each would pay for every idle or ended process. Each process has the entries of its last eight rows in a flat array. A full eight is copied into the slab and entered one level up, to five levels |
| Wide times | A receive is one word: the other process, the lag, and the low bits of the time. Each row says how many low bits it has, and is halved until it fits. Among the hearers, a message that fits no row is left out, and searches know that |
| A late host | Its rows go into the present slab. Each process's entries still rise, so a look-up is no different |
| Backlogs and hubs | A sender with over 48 hearers in a pass has them sorted roughly by time, and cut into several rows |
| Events | All are in the slabs, and only those that a share follows are copied, into its logs. A row's entry has the position and wall time at its end, so a quiet process needs no block for those |
| Memory | The ring grows when readers miss it, up to the index's share. A receive takes 16 bytes and not 32, but each row takes 16 more, and a busy process has 2.5 KiB of entries |
| Old stretches | [Their slabs are built again](#walking-through-old-history) |
| Building the next slab while shards read | Not built. Decoding also changes what shards read of each timeline, such as how far it is known, so that state would need two versions. Each phase does run on several threads |

## What each step gained

These versions ran in one JVM, ten steps each in turn, with no watch.

| recording | rings | slabs, with objects loaded ahead | state in arrays for each 32 processes | state in flat tables, and one loop for 64 processes |
| --- | --- | --- | --- | --- |
| 10,030 processes | 218 | 133 | 148 | |
| the same | 208 | 116 | | **106** |
| `cells` | 334 | | | **181** |
| standard | 109 | 96 | | **93** |

Slabs alone, before anything was loaded ahead, took 160 against 192. The last step also finds a page's histories by a guess, which took that part from 8 to 4.

**A wrong guess.** The rings were taken to be nearly the whole cost. Replacing them saved a sixth. More went into a dozen cache misses for each piece of ten receives, on
the objects that say how far a history has been read. Arrays for each 32 processes did not help: they are too short for the processor to see a stream.

## Against the roofline

At 10,030 processes. The product's column divides 106 to 119 ns by a flat profile, so each row is rough.

| stage | roofline, estimated | prototype | product | why it is more |
| --- | --- | --- | --- | --- |
| take the page | 0.3 | 0.3 | 4 | ids, lengths and sightings for each piece |
| decode, and write rows by receiver | 4 | 15-17 | 75-85 | 13 for the varints; about 20 for two directories; 12 for each history's state; 9 for peers, whose times summaries need; 10 for events; 8 for copying into cold chunks; 6 for bins |
| rows by sender | 2 | 5-6 | 19-22 | bins, so that threads can share it; the last hearer and what dangles; a directory |
| landmarks | | 4 | 5-6 | |

**The prototype's figure was missed about fourfold.** By a count of cache lines, the product moves about 280 bytes for each receive and the prototype 55. On this machine a miss
cost 20 to 55 ns even in a loop that does nothing else. A dense directory for steps in which most processes take part is the next thing to try.

## What it cost the readers

| recording, all watches | index: rings | slabs | shards: rings | slabs |
| --- | --- | --- | --- | --- |
| 10,030 processes, without the lock watch | 227 | 131 | 160 | 155 |
| `brokered` | 104 | 89 | 179 | 234 |

Other changes to the shards lie between the two versions, so the last columns are not the slabs' alone. **Searches that start from an old end got dearer.** A ring found a time in one
or two misses. The directory takes up to six that wait for each other, and a process's rows lie apart. Counted effort did not rise (8.2 to 7.9 on `brokered`). On the recordings of 600 processes, runs at
different times had the shards at 1.15 to 1.45 times their old cost, which takes back all that the index gains there. Slabs were kept since the index is what each node repeats, and searches are divided.

**Many narrow watches that are behind got dearer too.** Each copies its processes' events for itself, where all used to read one ring. With 2,000 watches on nodes of one core, an overloaded run was
53 to 67 MB behind, against 8 to 22 MB before, and 17 of 24 stack samples were in those scans. [A filter](#a-checker-that-is-behind) has since halved their cost.

| tried | result |
| --- | --- |
| A cursor copies one row of events at a time | two misses for each row: the shards took 298 against 228 |
| It copies 16 events, whose rows are loaded together | kept |
| It copies nothing, and holds the row's place | no faster (shards at 1.95 times the decoding, against 1.84), and it skipped events when its row left the ring, which `LongHistoryTest` caught |
| No unrolling of loops; more inlining; the parallel collector | nothing above the noise |

## Walking through old history

Blocks have no hearers and no landmarks, so a matcher that had left the slabs paid for a cone at many hand-offs. A scan now says where it is. Once readers have decoded a block for each history,
the index builds slabs again from there, two passes ahead of the scan. It stops when it meets the latest slabs, when no scan is near, or when fewer than one history in eight is asked for.

| watches added after all was read | rings | slabs built again | live |
| --- | --- | --- | --- |
| standard: counted effort | 34.5 | 5.7 | 4.3 |
| `queued`, the lock watch: counted effort | did not end in 100 s | 7.4, in 24 s | 4.7 |

**What is left.** There is one such stretch at a time. After a late host's return, several scans start at different moments, and one below the stretch crawls through blocks until the stretch ends: for 17 s, and then 4 s for its whole walk.
Starting again from the lowest scan, and having those far ahead wait, decoded 455, 953 and 1,105 MB again in three runs, against 547 to 566. New scans kept appearing at the bottom. It was not kept.
A stretch takes two thirds of the slabs' memory. At 10,030 processes one began in a live replay that kept up, so scans of a few dozen events no longer count as walks; that was not timed again.
One backlog of that size decoded 4,297 MB again, and another, with 1 GiB of memory, 7 MB.
Watches without variables do not wait for the stretch, and read their events from blocks.

## A checker that is behind

A checker that was behind still got slower. The first guess was that reading ran ahead of the watches. It did not: in samples of a backlog of 10,030 processes, no watch was over two passes behind. There were two other causes.

**Rounds went by the checker's own time.** A watch without variables drops its old heads in rounds. A head that a landmark covers goes for nothing, and one that outlives a round is searched for.
But landmarks go by the records read. So a slow checker searched for heads that the next landmark would have covered, which made it slower, and a quick one let their events leave the slabs.
An `ALL` over every process is one task, for which the whole step waits. In a backlog, rounds now go by the records read.

**Narrow watches copied every event of their processes.** A cursor now passes over other flags' changes where they lie, in up to 32 rows for one search of the directory.

These are single runs of backlogs on a shared machine. Seconds are the CPU time of the watches named. Events that the filter passes over count as no effort, so it is judged by time.

| change | recording, and watches | before | after |
| --- | --- | --- | --- |
| the filter alone | 2,000 narrow watches, 20M messages | 10.0 s | 5.3 s |
| both | the same | 10.9 s | 6.2 s |
| the filter alone | 10,030 processes, 66M messages: `ALL` | 4.7 s; effort 220M | 4.7 s; 214M |
| both, so the rounds | 122M messages of the same, in 1 GiB | 9.5 s; effort 252M; 46 MB read again | 5.6 s; 44M; 17 MB |
| | the same in 512 MiB | 14.4 s; effort 281M; 540 MB read again | 10.1 s; 42M; 443 MB |
| | standard: `ALL` | 0.9 s; effort 13M | 1.2 s; 26M |

Three overloaded nodes of one core with 2,000 watches had a median delay of 45.5 s, and of 51.0 s a minute after three more joined. With both changes it was 11.0 s, and then 1.4 s.
The whole checker gains only 7 to 8% at 10,030 processes, where the lock watches cost most. The standard backlog loses a little, since its rounds now come sooner.

| tried | result |
| --- | --- |
| Ageing the heads at every second landmark, and not every third | three times the effort for `ALL` on the standard load |
| No rounds between those that age the heads | 182 MB read again against 17, and 740 against 443 |
| Passes of 160 bytes for each history, and not 512 | 520 ns against 637 in 512 MiB, but 608 against 562 in 1 GiB. Not kept; a pass could go by the ring's size |

**What is left.** The lock watches take about 1.8 times their live CPU in such a backlog, probably since rows are longer and a pass outgrows the caches. The index is cheaper there by about as much.
Watches without variables that are added afterwards still walk through blocks, each for itself: 2,000 of them had not finished 20M messages in 35 s. Their searches during a host's outage are as they were.
A live node had [further causes](own-backlog.md), which no replay showed. Its passes are now 128 bytes for each history.

## Each shortcut switched off

Counted effort for each receive. Times were too noisy to use.

| switched off | standard | `queued` | `brokered` | `fleet` |
| --- | --- | --- | --- | --- |
| nothing | 4.3 | 4.9 | 7.9 | 11.4 |
| landmarks | 7.0 | 10.5 | 8.4 | |
| two landmarks in three | 4.4 | 5.8 | 8.0 | |
| earlier answers about the same two processes | 4.4 | 4.9 | 8.0 | 12.0 |
| a cone's look at a process's peers | 4.3 | | 8.2 | |
| more summaries for hubs | | | 8.3 | |
| a cone's witnesses | 4.3 | | 7.9 | 11.4 |
| the first guess at a clock's entry | | 4.9 | 7.6 | 11.4 |
| sorting a sender's rows, as a backlog | 10.9 against 4.7 | 5.0 against 4.7 | 7.4 against 7.4 | |

Witnesses and the first guess gain nothing here. They stay for what these recordings may lack, a process that fell silent long ago and a consumer far behind its queue, [where they do gain](bursts.md#four-shortcuts-that-had-shown-no-gain).
Two shortcuts went with the rings: a change's guess at its last receive, and the slices of a pass.
