# One log of encoded pages

**Problem.** Every checking node decodes the whole run, so twelve nodes held only 15M messages a second where three held 9M. With [slabs](slabs.md), a node repeated about
145 ns for each message before it matched anything. Three decoders wrote records in three forms: one for new history, one for blocks, and one for walks through old history.
A change was then copied twice more on its way to a matcher. None of that work could be handed to another thread or node, since it wrote straight into the index.

**Result.** One encoder writes immutable pages, and the checker only lists and transposes them. With ample memory the whole checker costs about the same, from 5% more to 10% less, where half was aimed at.
Readers got cheaper, but the index itself is up to three tenths dearer, and the code is about 380 lines longer. The clear gain is that the same memory reaches further back: [a fleet's checker that is behind](#when-memory-is-short) cost 600 and not 1,129.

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
| What stays outside? | At first, where blocks start, summaries, progress, peers and counts of changes. All but the peers [are now in the pages](no-barrier.md) |

## What it gained

These are elapsed, with all watches, a node's JVM flags and one thread, on new recordings of seed 5923. The machine did nothing but these replays, eight at a time. The two versions took turns, three times,
and every replay gave the recorded detections. The index is decoding and transposing, as the median of the three.

| replay | slabs, as in 0.5.0 | pages | the index: slabs; pages |
| --- | --- | --- | --- |
| the fleet | 716; 712; 716 | 692; 691; 656 | 134; 143 |
| the fleet, in pages of 30 hosts | 1,006; 1,093; 1,078 | 1,153; 1,105; 1,021 | 162; 196 |
| the fleet, as a backlog on six threads | 311; 310; 320 | 297; 296; 288 | 60; 61 |
| `big` | 379; 379; 371 | 380; 373; 345 | 134; 143 |
| `big`, the lock watch alone | 244; 246; 242 | 257; 261; 222 | 133; 144 |
| `big`, as a backlog on six threads | 125; 126; 130 | 124; 127; 121 | 36; 42 |
| standard | 297; 296; 311 | 291; 313; 281 | 92; 105 |
| standard, as a backlog | 256; 240; 253 | 274; 253; 255 | 63; 80 |
| standard, with a late host | 379; 348; 378 | 387; 380; 361 | 87; 100 |
| `queued` | 337; 329; 352 | 305; 317; 304 | 116; 124 |
| `queued`, with the watches added afterwards | 539; 546; 535 | 491; 516; 467 | 129; 134 |
| `brokered` | 408; 383; 400 | 378; 427; 362 | 96; 110 |
| `cells` | 319; 331; 337 | 348; 343; 309 | 210; 221 |

Only the fleet, live or as a backlog, and `queued` lie outside the slabs' range in all three runs.

### When memory is short

A node grants the fleet's checker 384 MiB, where `replay` gives 512, and a checker that is behind takes several ticks in a step. With that memory and 160 ms in each step, searches kept missing the slabs.
This is the CPU of the checker's thread over the first 72M messages, in one run of each, side by side on a busy machine. Rows are denser, and they also have an eighth more memory, which the logs of changes had.

| | all | counted effort | read again |
| --- | --- | --- | --- |
| slabs | 1,129 | 37.1 | 1,140 MB |
| pages | 600 | 21.6 | 30 MB |

The cliff has only moved. With 256 MiB, over the first 46M messages, pages took 1,162 and read 770 MB again; slabs took 2,753 and read 4,324 MB. A pass should read no more than the log can hold beside what searches need.

## What each change gained

These are from sampled stacks of single runs on a machine at a load of 60 to 140, not all at the same time, so differences under 5 are noise.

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

But for the backlog, two JVMs replayed the same recording on the busy machine and took turns of 60 ms, so that both met the same noise. The figures are the CPU of the checker's thread, in single runs.

| tried | result |
| --- | --- |
| Pages of bytes, read through `VarHandle`s, with entries of whole bytes | A node inlines only five calls deep, and the handles' own calls then stay calls. With those flags the whole checker took 496 against the slabs' 483. With words it took 399 against 421. `replay` does not set them, and had shown a gain |
| One task counts and sorts all receives of a pass | No dearer on one thread. On six, a backlog of `big` took 122, 134 and 145 elapsed, against the slabs' 112, 124 and 133. Now each task sorts its own, and the tasks that write the rows merge them |
| Entries of 32 or 64 bits, which never straddle two words | 194 against 199 on the standard load with ticks of 50 ms, but 305 against 301 on `big` |
| [The lists of four or eight processes in one array](../measuring/experiments/page-layouts/grouped-lists.patch), to save the load of its length | 339 and 338 against 337 on `cells` |
| Rows of 24 hearers, and not 48; copying at least 8 receives of a row, and not 16 | 622 against 631, and 613 against 612, on the fleet |
| Keeping the rare records in the ring | 2,000 flags' names pushed a small checker's only pass out of it |

**A wrong guess.** Half the bytes were expected to mean half the time. But on this machine a load that waits for another takes 150 to 200 ns, and one of many that overlap takes 8.
A search's turn waits for two such loads in either layout, and the slabs' writes already overlapped. So denser rows saved little, and packing and unpacking them took that back.

## Why the node still repeats 65, and the prototype 26 to 33

With the lock watch on `big`. The product's parts are from stacks of one run. The prototype ran six times on the idle machine, beside replays of an earlier version of the pages, whose index took 134 to 150 there and 137 in this run.

| stage | prototype | product | why it is more |
| --- | --- | --- | --- |
| encode | 38-52 | 72 | It keeps each peer's latest time, for summaries; counts each flag's changes; and writes events by process as well as by flag |
| take the page in | 1 | 19 | An entry for each row in three lists: about two cache lines, for five or six receives. The prototype has a table of all processes in each page, which needs every host to tick together and no process to end |
| transpose | 23-30 | 33 | It unpacks each row twice |
| landmarks | 2 | 9 | The prototype made them a quarter as often |
| hand out changes, and write summaries | | 4 | |
| **after the encoder** | **26-33** | **65** | |

The lists' cost is for each row, so it falls with a longer tick: on the standard load at 50 ms, all that follows the encoder took 42. Landmarks could be made less often on a node of a spread run, which has fewer questions.

## What is left

- **Pages on disk do not serve old history yet**, so a walk encodes it again. Encoding again is 70 to 75 of the 467 to 516 that a late watch costs on `queued`, so a disk could save
  a seventh at most. Every run would pay for writing its pages, and a checker that starts from a snapshot would have none. `Revisit` and `Walk` keep walkers beside the hearers and landmarks of their time, which pages do not have.
  They can go once each shard is a cursor that transposes its own window.
- **A matcher still sorts its ready changes by time.** A page's list has each process's changes in order, but a key's holders are on many hosts, and which of them are ready changes with each step.
- **The encoder now [runs ahead](no-barrier.md),** but not yet on a store.
- **Ten million processes** fit the pages, but not the 17 bits of a `PackedPoint`. Numbers must be used again after a trim.
- **Most of the checker's time is in the shards,** where it waits for one load after another. Asking a batch's questions together is the next gain.
