# Forgetting processes

## The problem

A run ended at 131,072 histories, which 30 new pods a second use up in 73 minutes. Reading the code, with the heap dumps of
[ended-processes](ended-processes.md), gave these places that grow with each ended process:

| where | what | how it goes now |
| --- | --- | --- |
| the host | an archived spool of 4 KiB | The shipper deletes it when the ledger asks |
| the host | 17 bytes of the index of names | **It stays.** Probes in four languages append to it with no lock |
| the ledger | its listing and its recorded length | They go at the trim |
| each store | its start, rows of coverage, the segments' index, each peer's offer, the mirror's row | The same |
| each base | its entry and prelude, its counts, and a place in each watch's list of those vouched for | The base leaves it out |
| the preludes of the living | a PEER record, and its last stamp | One record skips a range of numbers |
| each checker | a number, a timeline, peers, summaries, and arrays and tracks in about forty classes | The checker starts afresh |

## The rule

A process is forgotten when a base leaves it out, and everything else follows the oldest base. A base may leave it out when all of its
history has been trimmed, no watch has an interval left on it, each question that a watch can still ask of it has the same answer
from a process that stays, and its host has deleted the spool. The third condition took the most thought:

| question | answer without it |
| --- | --- |
| Does a stranger follow its last event? | It goes only if another party's last event follows that one. Following all who stay is then the same as following all |
| Was a flag ever declared or raised, and with how many parts? Are there enough processes for a count? | One process of each kind stays |
| How often did a term hold? | The base keeps a sum for each term |
| What does its late stamp tell? | Only of the cut, so the receive is dropped. Taint is recorded apart from it |
| Who heard of lost records through it? | Those losses become untraced, as when a prelude has too many |
| What was its first interval, for a stranger that has heard nothing? | **Unknown.** That stranger is now a gap. This is the one verdict that can get worse |

## Options

| question | options | chosen |
| --- | --- | --- |
| The checker's numbers | Use them again in place; start afresh | Afresh, in batches. No matcher had to change, and three were being rewritten. It costs a second reading of the kept history for each batch |
| Both racers starting at once | Accept the stall; keep the entries in further bases; let a checker recall them | It recalls them from its last base, in its heap, so the second racer can go first |
| Telling a forgotten id from a late history | Keep all ids; a Bloom filter; a roll call; the latest ids | The latest 131,072. All would be 50 MB at ten million, and one run in six would draw one again. A filter's error is a false alarm. A roll call takes a host with no shipper for forgotten, which is a wrong `never-held` |
| A restart after it is forgotten | A gap; the host decides by age; the cluster asks the host | It asks. A host does not know whether a flag was left raised, and the restart is what ends that interval |
| Which host to ask | All, for every id; the one that listed it | That one. The whole list in each view of 300 hosts would have been 50 MB from each store |
| A store that returns with forgotten bytes | | Recent ids are ignored. A store that is older than those sets the run aside. If one still brings a history back, its opening time makes it a gap. Read as new, it would be a false alarm, since the receives that ordered it are gone |

## Odds of a collision

An id has 12 bits from its host and a count, and 36 at random. Twelve in a row share the first part. For ten million processes:

| with | pairs for each | odds |
| --- | --- | --- |
| a neighbour on its host | 5.5, of 2^36 | 0.08% |
| one of about 24,000 that are not yet forgotten | of 2^48 | 0.09% |
| one of about 140,000 forgotten ids that are kept | of 2^48 | 0.5% |
| any other | | harmless |

The ledger first saw one only when a host listed another name under the id. [Shippers now claim each id](bugs/id-drawn-twice.md).

## Figures

`measuring/benchmarks/churn 60 12 30`: twelve hours at 30 jobs a second, through one checker with a node's bases and trims. It is one run, with the serial collector, on a crowded
machine. It ended with all 1,296 plants, no other detection, the right counts and no gap. It has no ledger, store or shipper, one watch, and 150 new keys a second where the fleet has 37,500.

| hour | jobs so far | effort for a job | us of CPU for a job: checking, surveys, bases, starting afresh | most histories | the checker's heap, MiB | kept bases, MiB |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 108,000 | 5,385 | 79, 84, 782, 10 | 23,974 | 163 | 86 |
| 2 | 216,000 | 5,592 | 69, 69, 949, 15 | 23,928 | 164 | 95 |
| 6 | 648,000 | 5,574 | 74, 77, 1,047, 15 | 23,978 | 163 | 98 |
| 9, the worst | 972,000 | 5,573 | 96, 112, 1,332, 19 | 23,978 | 163 | 98 |
| 12 | 1,296,000 | 5,557 | 70, 72, 1,012, 14 | 23,922 | 115 | 98 |

The ninth hour fell in the machine's busiest minutes. Why the heap was lower in the last two was not looked into, and that build did not weigh the scratch.
The likely cause is that the serial collector leaves dead objects in place unless `-XX:MarkSweepDeadRatio=0` is given, as it was for the next table.

**A longer replay,** of the build that copies preludes. It is one run on a crowded machine, and its answers are judged only at its end, so these rows show cost alone, and that no false alarm came.

| hour | jobs so far | effort for a job | us of CPU for a job, as above | most histories | heap, MiB | scratch, MiB | kept bases, MiB |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 2 | 216,000 | 5,591 | 54, 69, 424, 11 | 23,928 | 114.9 | 8.5 | 94.7 |
| 31 | 3,348,000 | 5,557 | 65, 95, 552, 11 | 23,943 | 115.7 | 8.5 | 109.1 |
| 40 | 4,320,000 | 5,598 | 68, 94, 534, 12 | 23,974 | 115.7 | 8.5 | 100.8 |

The middle row has the largest bases. They grow by 3% in the first six hours, while the forgotten ids fill, and a little with the length of the numbers. The replay was meant to last 72 hours, and was stopped after 41, before its plants were judged. Ten million processes were not played.
The replay cannot show the ledger, stores, shippers, evidence or faults, nor the fleet's keys. The first long run of the real fleet [failed on evidence](bugs/slow-evidence-fills-disks.md), of which it knows nothing.

**What a base costs.** Most of it was condensing the preludes of ended processes again, at about 40 us each. They are now copied, the search for the cut does not read them, and a bit filter stands before the forgotten ids.
Together that took bases from 1,050-1,240 us a job to 400-550, in the same replay on a crowded machine. The three were not timed apart. Effort and the bases' sizes stayed the same in each hour.
On the fleet's recording with fresh keys (`long-run DIRECTORY 1 4 1 fresh`, one run, thread CPU on a crowded machine), surveys, bases and the change of bases took 114, 100, 192 and 101 ns a message in its four minutes.
The third wrote twice as much, since it merged counts. Checking took 295 to 353.

**On real nodes.** Each row is one run. The first two are `many-processes N RATE 5`, with three nodes, the shipper and the jobs on three crowded cores, which could not start jobs at the rate asked.

| run | outcome |
| --- | --- |
| 80,000 jobs, at 160 to 380 a second | The verdict was right. The median delay was 59 to 102 ms, and the longest 523. At about 70,000 jobs a checker had 56,000 histories, so forgetting lags by minutes. A node reached 1.35 GiB |
| 250,000 jobs, at 90 to 300 a second, beside builds and other benchmarks | It passed 175,000 with every plant found so far, and a longest delay of 8.3 s. As the machine's load rose to 190, forgetting fell behind, heaps reached 780 MB, and a `status` timed out, which ended it with no verdict |
| `soak --shape churning --scale 10 --rate 1500000 --retain 60`, with 300 jobs a second, on three separate nodes of 4 cores | **It fell behind for good** after 70 to 100 s, at about 30,000 ended processes. Only 1.9 MiB had been trimmed, so nothing was forgotten. `status` named an interval of one job that might yet match on another. The cause was not found |

That last shape has two `ALL` watches and gives its roster at the finish, so it can never be trimmed. The runs below removed those two. Each is one run of `soak --shape churning` on three nodes, with all on one crowded machine.

| jobs and messages a second | cores | outcome |
| --- | --- | --- |
| 300 and 400,000, twice | 8, full | Behind for good after 75 and 110 s. Requests for `status`, which `soak --series` makes, had about a third of the samples |
| 120 and 100,000 | 4 | It kept up for 195 s. Once the cut moved, 60% of one racer's checking was showing that each new process follows the cut. Every shard does that for itself, and there are 16 from 1,000 processes on. That is **not mended** |
| 30 and 100,000 | 3 | Bases came ever more rarely. With 2 KiB of prelude for each ended job, waiting for four times as much history made each wait longer than the last. A sixteenth more processes now earns a base too |
| The same, after that | 3, shared with tests | **Not shown to be level.** In 15 minutes the debugger went from 1.0 to 2.2 cores, delays reached 37 s, and none of 28,000 histories was forgotten yet. Plants were still being found. `status` twice named a late host for a minute or more, and the cause was not found |

**What an ended process costs a step.** One checker took the replay's jobs in 20 steps a second, with no base. These are us of CPU for a step, in single runs on a crowded machine, which vary by a third.

| watch | 3,060 histories | 24,060, before | 24,060, after |
| --- | --- | --- | --- |
| a lock | 820-1,380 | 1,880 | 1,070 |
| a lock, `WHILE ALIVE` | 450-680 | 1,390 | 950 |
| a keyed outage | 1,040-1,280 | 5,050 | 3,450 |
| `AT LEAST 2` | 650-710 | 3,400 | 3,290 |

The change was to look for deaths and splits only where `Upheavals` has noted one. The lock's rows do not use that, and fell as much, so **no gain is shown beyond the noise.** `AT LEAST` matched its glob against every name for each new process.
It no longer does, which was not timed. An outage's `Lives.survey` still goes through all histories at each step, and so do `status` and `verify`.

## Wrong guesses

- **That a snapshot is of one moment for the peers' numbers.** The encoder may be a pass ahead, so a restored checker skipped a range twice. The property test found it at once.
- **That an open interval matters only beside another process's.** `CYCLE` counts as such a watch, and still needs the arc that a death left open, until its sweep has passed. Its own test found that.
- **That the one process of each kind could be chosen first.** Those that the watches keep anyway mostly serve, so it is now chosen last.

## A run that fills a disk

A full store takes no page, not even the one that would let it trim. The store cannot choose, since a stream has the histories of a host in one order. So the shipper does.

| option | outcome |
| --- | --- |
| Keep room for the late host's pages in each store | Not built. The late process may share its stream with the flood |
| Let each history ship up to a common level | Not built. Their rates differ a hundredfold |
| Pause the run at nine tenths, but for the hosts that are away, and 16 KiB of each history | Chosen. The first stamps that a paused process takes are enough to show that it follows the old intervals |

A flood that fills a disk of 64 MB at once is still not survived, since a node looks only once a second. Its test is still expected to fail. The new test takes 16 s over the same flood.

## What is left

- The ledger and the bases each keep the forgotten ids. The ledger cannot read a base, and a checker needs the ids a retention before the ledger does, so they were not merged.
- Processes with facts under `TWICE` or `ONCE` stay, and so do those killed with a watched flag raised, even under `WHILE ALIVE`. A run with many of either still ends at 131,072. Their facts would have to be kept by key.
- So does a run whose every pod has its own shipper, since a retired host cannot be asked.
- Ended processes stay for about five retentions, so a long retention needs a low rate.
