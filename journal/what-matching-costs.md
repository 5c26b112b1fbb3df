# What matching costs

**Problem.** Shards took three quarters of the checker's time in the fleet. Each racer may take 430 ns a message in all, so the aim for a replay was 300.

**Result.** The shards' counted effort halved, and their time fell by a quarter to three tenths side by side on a busy machine. [On an idle one](#in-turns-on-new-recordings) the gain was less, and within the noise. The aim is missed twofold. What is left is [flat](#what-stands-in-the-way).

Figures are ns for each message unless named. The fleet is one recording of 102M messages, with 1,426 matches, and every whole replay gave its answers.

## A replay that is like a node

`replay` had the JVM's default inlining and profiles, another collector, and 512 MiB where a node grants 375. It now takes its flags from the launcher, and works out the grant.
The pace `hosts-300` gives each tick as 300 pages, in five batches 2 ms apart, and `hosts-300-1` in one.

## Where it goes

Four replays ran side by side on eight cores of a busy machine, once each, and the first eighth of each is left out. "Before" is `2463798b`. "After" is `d0ce9009`, which also has changes to the index.

### By watch

These are elapsed, from a timer around each turn.

| watches | changes in 1,000 messages | five steps a tick: before; after | one step: before; after | effort, five steps: before; after |
| --- | --- | --- | --- | --- |
| two pools: 676 `dirty-read`, and two on leases | 77 | 268; 237 | 259; 206 | 7.6; 3.9 |
| `handled-twice` | 54 | 99; 83 | 96; 68 | 3.0; 2.2 |
| `live-lease-clash` | 10 | 45; 37 | 39; 27 | 1.6; 0.6 |
| 26 `all-prepared` | 3 | 131; 101 | 105; 79 | 3.8; 2.1 |
| 26 `too-many` | 2 | 131; 97 | 104; 73 | 3.8; 1.7 |
| `all-idle` and `all-flushing` | 53 | 166; 51 | 80; 56 | 1.8; 0.5 |
| 266 narrow ones | | 25; 13 | 28; 14 | 0.1; 0.0 |
| **shards** | | **865; 619** | **711; 523** | **21.7; 10.9** |
| **the checker's thread, in CPU** | | **1,041; 851** | **793; 646** | |

A pool's members cost nothing. The 52 watches on teams take a fortieth of the changes and a third of the time, which is mostly their matches.

### By stage

These are CPU, from sampled stacks, with five steps a tick.

| stage | grows with | before | after |
| --- | --- | --- | --- |
| taking changes from the pages, and sorting them | changes | 54 | 62 |
| loading their keys ahead | changes | 72 | 65 |
| updating the keys | changes | 85 | 85 |
| scratch pages that were on disk | keys | 25 | 29 |
| whether a holder follows the last | rises | 130 | 76 |
| linking a semaphore's chains | rises | 77 | 26 |
| proposing and deciding | matches | 50 | 52 |
| clocks, nearly all for matches of 30 to 46 processes | matches | 62 | 64 |
| watches without variables | changes and steps | 166 | 55 |
| scouts | late hosts | 25 | 6 |
| the rest of each turn | turns | 58 | 49 |
| all but the shards | | 235 | 282 |
| and on other threads: the collector; the compilers | | 48; 95 | 38; 92 |

A turn that finds little to do costs 5 to 10 µs, since all that it touches has left the cache. The thread allocates 130 bytes a message, of which changes and their keys are a ninth.

### In turns, on new recordings

The two versions took turns, three times, on a machine of 32 cores that ran nothing else, with eight replays at a time. All gave the recorded answers. Figures are CPU of the checker's thread, warm-up included.
The host took cores away during the first and third runs of "before", in brackets, so only its second compares. That one lies within the range of "after".

| replay | before | after | effort: before; after |
| --- | --- | --- | --- |
| the fleet, five steps a tick | (953); 703; (915) | 609; 758; 544 | 19.0; 10.6 |
| the fleet, one step | (787); 582; (736) | 532; 590; 521 | 15.4; 10.4 |
| `big` | (416); 318; (403) | 290; 351; 274 | 8.7; 5.9 |
| standard | (272); 178; (273) | 187; 206; 177 | 4.1; 3.1 |

## What each change gained

Counted effort is exact. Times are from single runs over the first 30 to 45% of the fleet, on busy cores, so differences under a tenth are noise.

| change | why | before | after |
| --- | --- | --- | --- |
| **A go-between** is tried before a search: the last four receives of the start, against the hearers of the end | A lock's manager is the only process between two holders. It answers 92% of the pools' questions that no landmark does | the pools' effort 7.8 | 4.3 |
| **A chain takes the end that the grant's sender heard last** | See below | the teams' effort 12.1 | 4.8 |
| While go-betweens are the rule, an end that none shows is not searched for, unless the chains are too many | It is still on its way, and a no is dear | 4.8 | 4.1 |
| **A wide `ALL` waits for its latest start's causes** | With a fifth of a tick's pages, the end that it sought was unread, and it scanned every process | `all-idle` 80 | 27 |
| It searches for a head only after three rounds, and not one | The next landmark covers it | all effort 14.1 | 13.7 |
| **A starved watch wakes only for its starved part** | `NOT flushing@p` woke a narrow watch 20 times a second | 3.8 turns in 1,000 messages | 1.3 |
| Loads have loops of their own, and a large table's slot is not loaded if its filter or inbox answers | More misses overlap | loading ahead 69 | 45 |

### Chains through one manager

A [cover](one-chain-cover.md) must give each start a free end that it follows. It took the latest by Lamport time, but processes' clocks differ by thousands, so that was often the only end that another start could have.
Repairing that takes a path through dozens of links. In 26M messages, 90 such repairs took two thirds of these watches' effort: up to 16,384 searches for one hold, and 9M units.

If one process grants all holds, each start follows just the ends that this process had heard of by its grant. Those sets are nested, so taking the end that it heard last never harms another start, in whatever order they come.
Each free end remembers when that was. The 90 became 17, and the dearest 1.8M units. The guess from the most prompt chain still goes first: without it, permits that each have a go-between of their own cost ten times as much.

The guess is now left out where a key's last two holds came from one process, and go-betweens are the rule. In the fleet that took the covers from 961 samples to 730, in one replay each.
A sweep's own cover now waits until searches have spent a quarter of a turn in vain, since it reads the first intervals from the store: 795 samples to 197.

## What lost

The first three ran side by side over the first 45% of two recordings. Figures are samples for each 100 of the encoder's, which evens out the machine's noise. Patches apply to `79ba99d7`.

| tried | the fleet | `big` | verdict |
| --- | --- | --- | --- |
| Guess each rise's question about its own flag, and load its rows ahead, as 0.5.0 does: questions and loading | 112 | 100 | deleted |
| [The same for the other flags' holders too, and six rows of hearers](../measuring/experiments/batches/questions-ahead.patch) | 111 | 101 | no |
| **No guessing** | **108** | **78** | chosen |
| [Pending changes as rows of words](../measuring/experiments/batches/rows-of-changes.patch), against objects: taking them; the collector | 42; 51 against 39; 49 | 50; 41 against 43; 41 | no. Waiting rows are copied at each step, and it allocated more |

| also tried | result |
| --- | --- |
| Go-betweens among the last twelve receives | 1.14 failures in 1,000 messages, against 1.20 |
| Scanning at most 96 hearers, and not 512 | 3.6 failures against 1.2. In a burst the manager's history comes several rows later |
| Repairing chains by go-betweens alone, before any search | The teams' effort fell only from 14.3 to 12.4. The links were wrong, and no cheaper repair mends that |

**Wrong guesses.** Asking a batch's questions together was expected to be the largest gain. But a guess has to find the same rows that the question then finds again, and it asks the landmarks twice. And effort overstated what go-betweens
would give: a search that ends in its first turn waits for the same few cache misses. On the standard load effort fell by a fifth, but the lock watch alone only from 119-124 to 109-113, in three runs each.

## A node's JVM flags

CPU of the checker's thread, with one step a tick, in two rounds of four replays side by side. They leave out the warm-up: the fleet is its last three fifths, and `big` is 78M messages.

| flags | the fleet | `big` |
| --- | --- | --- |
| a node's, before these changes | | 461; 431 |
| **a node's** | **586; 589** | **342; 359** |
| with the default inlining | 579; 605 | |
| with profiles of branches and types | 549; 562 | 326; 318 |
| with both | 529; 562 | 312; 319 |

So they cost the checker 5 to 11%. On the idle machine, with the warm-up, it was 2 to 7% in the fleet, and the default inlining added 230 to 300 for the compiler. They stay: profiles cannot be switched on for one package, and [in soaks](checker-cost.md) they made the other threads dearer and the checkers no cheaper. That was not measured again.

## What stands in the way

The prototype of the lock watch took 66 on the standard load, beside 216 to 244 for the product in the same run. Its keys, questions and proofs took 12, 14 and 8. The product's take about 45, 17 and 34.

- **A key is spread over five or six cache lines**, four loads deep: slot, group, notes or a log's header, and its chunk, and the same again for each rival flag. The prototype has one. A table with the group in its slot
  would save a level, but the collector frees groups in the order of their addresses. [One row](one-row.md) has since taken a part of that away.
- **Matches are a fifth of the shards' time.** A wide one takes about 8 ms, for a sweep over all processes. A narrow one takes about 1 ms, in code that runs too seldom to be optimised. Only the first racer pays.
- **Steps.** Five a tick cost a third more than one.
- **`HistoryScans` and `PendingChanges` remain.** A matcher could be just a cursor in the pages if old pages could be had from any position. Even then it must sort what is ready, and keep what is not.
- **Watches that are not kin index the same changes twice.** On `big`, two watches on `lock` are about three quarters of the shards' time.
