# Reading beside matching

**Problem.** A step was a chain of three batches: encode, transpose, match. Each waited for its slowest task, and a node that was behind left two fifths of its cores idle.
The encoder wrote straight into the timelines, so it could not run while a shard read them. And reading stopped altogether for any share that was some passes behind, which in the fleet stopped every watch for seconds.

**Result.** The encoder has tables of its own, and runs a pass ahead. The shards are called back as soon as a thread is idle, and one costly shard falls behind alone.
That uses more of the cores, but gains less time than was hoped: [the figures](#what-it-gained). A shard that waits for a disk or a store [still holds up the step](#what-is-left).

## The design

| question | answer |
| --- | --- |
| What does a timeline take from the pages? | Its progress in bytes and in time, its rare records, a tally of its changes, where its blocks start, its summaries, and why it is unreadable |
| And its peers? | Not yet. A copy would double the largest table. The lists only grow, so the index shares the encoder's array and keeps its own lengths. It may see later times of the peers, which can only cost a search a shortcut |
| New names? | The encoder numbers histories and flags at once, but shards see them only when the pass is taken in |
| What runs beside the shards? | Encoding, the copy into the ring, and the sort by sender |
| What runs alone? | Taking the pass in: listing its rows, writing the hearers' rows, counting changes and handing them out. That is one batch of tasks |
| What is saved? | Only the index. A pass that is ahead counts as unread, and a restored checker encodes it again |
| When is a pass encoded ahead? | When the shards have a new one to match, and more than another is unread. A level checker takes the same steps as before, and wakes no more threads |
| How do the shards learn of an idle thread? | `Recall` is the last task of the batch, and sets a flag. `Effort` looks at it sixteen times in a usual turn, so to a matcher a recall is only a smaller allowance |
| Who is not recalled? | A share that was already behind has one whole turn. While no thread is idle it then gets up to twelve more |
| When does reading wait? | For three shards that are far behind, on four threads or more. For one alone only if it spends under 10 units a record, where the limit was 100 |
| How is it tested? | The runner of the property tests and the simulation draws the order of the tasks, the recall's place among them, and whether each pass goes ahead. `IndexedRecordsTest` and `CausalityTest` search, resize and restore with a pass ahead |

Old history is read by the same `Cursors` and tasks as new history, with a second set of tables. `Revisit` and `Walk` now only decide when, and how far.

## What it gained

These are single runs on eight reserved cores of a busy machine. The same code differed by a tenth between runs, so only the last column is firm. Each tick came as 300 pages, and 3 MiB were always unread.
Figures are ns a message. Use is the JVM's CPU over the elapsed time of all cores.

| change | load, threads | CPU | elapsed | use |
| --- | --- | --- | --- | --- |
| three batches, as before | fleet, 4 | 737; 882; 798 | 228; 279; 249 | 81, 79, 80% |
| encoding ahead, and the longest task first | fleet, 4 | 815 | 251 | 81% |
| and a few further turns, with no recall of first turns | fleet, 4 | 777 | 233 | 83% |
| and the recall, with twelve further turns | fleet, 4 | 902; 865 | 263; 249 | 86, 87% |
| three batches, as before | `big`, 8 | 455 | 91 | 63% |
| encoding ahead, and the longest task first | `big`, 8 | 455 | 86 | 66% |
| and the recall, with further turns | `big`, 8 | 420 | 78 | 67% |

In `LoneLaggardTest`, a cheap watch finds the match at the end of a backlog after 8.5M units of effort, where it took 70M while reading waited for the costly watch beside it.

**A wrong guess.** Encoding ahead was expected to fill the idle cores. But it is a ninth of the fleet's work, and the idle time was elsewhere.
In over half of the steps nothing was read, and one or two shards ran for 3 ms each. They held teams' `ALL` and `AT LEAST` watches, whose wide proofs take about thirty turns and got one a step.
Over the whole run the shards were balanced, at 1.1 to 2.8 units a message, but a different one was the longest in each step.

**Another.** Cores in use were taken for speed. The shards' own time rose by up to 8% in the same runs, with the same counted effort, and took back most of the gain on four cores. The cause was not found.

**It also showed a fault.** A wide proof that began while its history was confirmed but not yet taken in gave needless bounds for clocks. It now waits for that history.

## What lost

| tried | result |
| --- | --- |
| Encoding ahead whenever half a pass is unread | A checker that gets half a pass in each step then stays a step behind for good |
| Recalling shares that are already behind | The same use, 86%. But a share whose changes pile up leaves them for scans, which cost more |
| Letting a share get four times as far behind before reading waits | 312 elapsed against 319, which is noise |
| Not counting the pass that is ahead when deciding to wait | A watch that walks fell one pass further behind: 31% was read again, against 28% |

## What 300 hosts' pages cost

The pages cost little, and the steps much. In the fleet on one thread, before these changes, all of the checker took about 750 with one step a tick, 930 with four, and 1,640 with a hundred.
Of the last, the shards took 1,240, the index 240 and the rest 160. So the number of steps matters, and not that of pages.

With four steps a tick, the closed cut took about 50, to follow missing pages that came a moment later. It now waits 20 ms while over a quarter of the histories are missing. That gain was not timed by itself.

With one step a tick, all that follows the encoder takes 76 in the fleet, where the aim was 55: sorting by sender 17, the hearers' rows 15, handing out changes 15, listing rows 14, blocks and summaries 8, and the tally 7.
The standard load's takes about 48. Both are from single runs.

**Small steps got dearer.** With five steps a tick, all outside the shards took 235 before and 282 afterwards, in one pair of sampled runs. With one step they were about equal.
That includes [the copying of pieces](one-way-in.md), and the two were not told apart. None of the figures here is from an idle machine.

## What is left

- **A shard that waits holds up the step.** Matchers assume that nothing changes within a turn, so the index cannot take a pass in under one. To lift that, each shard needs a view of the index at its own pass:
  1. The state words, the frontier and the watermark become one immutable value for each pass, copied by band on change.
  2. Lists of rows, marks and first raises only grow, so a view needs only their lengths. A list that grows or shrinks must leave its old array alone.
  3. The rest of a timeline, such as whether it has ended, changes rarely and is copied then.
  4. Matchers must reach all that through their shard, and not through a `Timeline` that they keep. That is most of the work.
  5. A frame is used again only once no view has it. A view that is too old is dropped between two turns.
- **The checker's own thread works alone between steps.** On `big` with eight threads that is 14 of the 78, mostly to take pages' pieces. Taking a pass in is another 14, at half of the cores.
- **An encoder on a store** must also put the peers in its pages, and get its numbers from the ledger. The node then keeps only the peers' numbers, at half the size.
- **Numbers that are used again after a trim.** Only `HistoryNumbers` gives them out, and no page outlives the ring. A number is free once its history has ended before the oldest base, and no prelude or row names it.
  Its slot in the tables can then be cleared while no pass is ahead. But living histories keep it among their peers and summaries, and matchers in their tracks, so a base must first be able to forget a history.
