# One log of encoded pages

**Problem.** Every checking node decodes the whole run, so twelve nodes held only 15M messages a second where three held 9M. With [slabs](slabs.md), a node repeated about
145 ns for each message before it matched anything. Three decoders wrote records in three forms: one for new history, one for blocks, and one for walks through old history.
A change was then copied twice more on its way to a matcher. None of that work could be handed to another thread or node, since it wrote straight into the index.

**Result.** One encoder writes immutable pages, and the checker only lists and transposes them. The whole checker costs from 1% more to 6% less, which is far from the half that was aimed at.
The gain is all in the readers: the index itself is up to a fifth dearer, and about 400 lines longer.

Figures are nanoseconds for each message. `big` has 10,030 processes and ticks of 10 ms, so a process has five or six receives in a tick.

## Two designs were tried first

Both were throwaway prototypes of the lock watch, run on recordings on a busy machine, and both gave the product's detections.

| design | what it measured | verdict |
| --- | --- | --- |
| Encode once, and search the pages where they lie | Taking a page in costs 1 to 2. But with no rows by sender, searches cost 2 to 8 times as much, and a proof through brokers 15 times | no |
| The same, keeping only a few hearers of each sender | The first four after the end of a lock were best, at 26 for all searches against 47. The next four cost 131, and picking them cost as much as transposing | too fragile |
| Encode once, and send the hearers too | One share of twelve costs 6, but a message takes 10 bytes and not 5, and a byte costs 3 through TLS | only from about twelve shares up |
| **Encode once, and let each node transpose** | Encoding costs 46 to 60, once. One share of twelve costs 31, against the product's 143 | chosen |
| Owners: each node holds some processes, and searches travel between them | 97 on one owner, and 118 to 172 on twelve. A detection takes 8 to 19 hops. One slow owner stalls all, and 16,000 to 21,000 lines would change | it would save CPU only from 24 to 100 nodes up |

## The layout

A page is about 3,000 words of one task's part of a pass. `Page` and the classes of its sections give every field.

| question | answer |
| --- | --- |
| What is in it? | Rows of receives; rows of events; the same events as one list by flag and bucket; and the rare records, as they were stored |
| How wide is a receive? | Sender, age and lag are packed in as many bits as the row needs. A row that would need over 64 is halved, so any time of 47 bits fits |
| Where is its directory? | It has none. Each row names its process, so an idle or ended process costs a page nothing, and hosts can be divided among encoders in any way. A row has room for a number of 26 bits |
| How is a row found? | The checker has a ring of entries for each process and kind, which it searches from the end, four ways at a time. The ring shrinks to one entry when its rows are gone |
| Can it be sent or stored? | It has only offsets within itself, and `PageEncoderTest` reads each from a copy. Its numbers for processes and flags are still those of one checker |
| What does a matcher hold? | The places of the runs that it follows, a word for up to 255 changes. One that names processes or keys gets a word for each change |
| Who reads old history? | The same encoder, from a block's start. A block is a page with its own two lists |
| What stays outside? | Where blocks start, and summaries, which go to scratch. A timeline also still reads its progress, peers and counts of changes from the encoder's tables |

## What it gained

This is the CPU of the checker's thread, with all watches and a node's JVM flags. Two JVMs replayed the same recording and took turns of 60 ms, so that both met the same noise, on a machine at a load of 60 to 140.
Each row is one run. The index is decoding and transposing. The rows for `std` live, `big`, `cells` and the fleet played only the first 30 to 95% of their recordings.

| recording | slabs: all; index; shards | pages: all; index; shards |
| --- | --- | --- |
| the fleet, in pages of 30 hosts | 1,029; 145; 795 | 978; 156; 728 |
| `big`, with ticks of 50 ms | 298; 84; 209 | 288; 90; 193 |
| `big`, the lock watch alone | 237; 136; 88 | 233; 137; 84 |
| `std` | 185; 69; 106 | 182; 78; 93 |
| `std`, as a backlog | 171; 50; 114 | 171; 60; 103 |
| `queued` | 237; 92; 132 | 222; 98; 111 |
| `brokered` | 339; 84; 235 | 327; 99; 206 |
| `cells` | 301; 211; 73 | 305; 214; 73 |

The next figures are elapsed, on an otherwise idle machine, with new recordings of seed 4711. The versions took turns, and every replay gave the recorded detections. The pages were still [sorted by one task](#what-lost).

| replay | slabs | pages |
| --- | --- | --- |
| the fleet | 755; 835; 946 | 725; 836; 876 |
| the fleet, as a backlog on six threads | 338; 382; 401 | 345; 354; 381 |
| `big` | 347; 395; 418 | 336; 373; 392 |
| `big`, the lock watch alone | 221; 255; 269 | 240; 265; 277 |
| `queued` | 287; 324; 355 | 269; 312; 327 |
| `queued`, with the watches added afterwards | 448; 519; 523 | 484; 521; 527 |

## What each change gained

These are from sampled stacks of single runs on the busy machine, not all at the same time, so differences under 5 are noise.

| change | recording | before | after |
| --- | --- | --- | --- |
| Pages in place of slabs, as first written: the index | `big` | 170 | 183 |
| The lists' entries are loaded 64 at a time, before any is written | `big` | 34 | 15 |
| A change's flag is looked up in a batch, in one array for each history | `big` | 24 | 8 |
| Handing changes to their followers by runs, and not copying them | the fleet; `big` | 20; 9 | 12; 3 |
| But a matcher then reads events that lie apart: 30 at first, and with a load ahead | the fleet | 18 | 22 |
| A row's entry says which flags it has, so a cursor opens fewer | `big` | 31 | 20 |
| The last hearer is the earliest, and landmarks come on time: counted effort | `queued` | 4.1 | 3.6 |

## What lost

| tried | result |
| --- | --- |
| Pages of bytes, read through `VarHandle`s, with entries of whole bytes | A node inlines only five calls deep, and the handles' own calls then stay calls. With those flags the whole checker took 496 against the slabs' 483. With words it took 399 against 421. `replay` does not set them, and had shown a gain |
| One task counts and sorts all receives of a pass | No dearer on one thread. On six, a backlog of `big` took 122, 134 and 145 elapsed, against the slabs' 112, 124 and 133. Now each task sorts its own, and the tasks that write the rows merge them |
| Keeping the rare records in the ring | 2,000 flags' names pushed a small checker's only pass out of it |

**A wrong guess.** Half the bytes were expected to mean half the time. But on this machine a load that waits for another takes 150 to 200 ns, and one of many that overlap takes 8.
A search's turn waits for two such loads in either layout, and the slabs' writes already overlapped. So denser rows saved little, and packing and unpacking them took that back.

## Why the node still repeats 65, and the prototype 26 to 33

With the lock watch on `big`. The product's parts are from stacks of one run. The prototype ran beside the replays on the idle machine, six times.

| stage | prototype | product | why it is more |
| --- | --- | --- | --- |
| encode | 38-52 | 72 | It keeps each peer's latest time, for summaries; counts each flag's changes; and writes events by process as well as by flag |
| take the page in | 1 | 19 | An entry for each row in three lists: about two cache lines, for five or six receives. The prototype has a table of all processes in each page, which needs every host to tick together and no process to end |
| transpose | 23-30 | 33 | It unpacks each row twice |
| landmarks | 2 | 9 | The prototype made them a quarter as often |
| hand out changes, and write summaries | | 4 | |
| **after the encoder** | **26-33** | **65** | |

The lists' cost is for each row, so it falls with a longer tick. Landmarks could be made less often on a node of a spread run, which has fewer questions.

## What is left

- **Pages on disk do not serve old history yet**, so `Revisit`, `Rereading`, `RereadTask` and `Walk` remain. Encoding again is 59 to 65 of the 484 to 527 that a late watch costs on `queued`, so a disk could save
  an eighth at most. Every run would pay for writing its pages, and a checker that starts from a snapshot would have none. `Revisit` and `Walk` keep walkers beside the hearers and landmarks of their time, which pages do not have.
  They can go once each shard is a cursor that transposes its own window.
- **A matcher still sorts its ready changes by time.** A page's list has each process's changes in order, but a key's holders are on many hosts, and which of them are ready changes with each step.
- **`PiecesByTimeline` stays.** It gives a history one row in a pass, and has a band's peers looked up together.
- **Before the encoder can run ahead or on a store,** timelines must take their progress from the pages, summaries and block starts must be in them, and the ledger must give the numbers.
  Frames are used again when they are the oldest, so shards with no barrier will have to say which they still read.
- **Ten million processes** fit the pages, but not the 17 bits of a `PackedPoint`. Numbers must be used again after a trim.
- **Most of the checker's time is in the shards,** where it waits for one load after another. Asking a batch's questions together is the next gain.
