# Which detection algorithm

**Problem.** Find the earliest consistent cut for each instance of each watch, online, with memory
that stays flat while a process is paused, and with no answer lost when a checker dies.

**Options**, from the published summaries. Only the first was built then, so there are no rival numbers here.

| option | why not |
| --- | --- |
| Garg and Waldecker's elimination, one checker for each instance | chosen |
| Garg and Chase's token | Its gain is to keep each queue next to its process. Ours are in the store, and a lost token needs a recovery protocol that a pure function does not. It was [built and raced](token.md) later, for one watch too busy for a core |
| Hurfin and others, on application messages | It runs inside the application, and waits for traffic to carry the news |
| Slicing | It finds all matches; users need the earliest |
| Pruning the queues (Chiou and Korfhage) | A paused process can wake to match any waiting interval, so nothing can be dropped |

**Variables.** With 200,000 keys and 60 holders each there are 354 million instances, so they cannot
be listed. Three designs were weighed before any code:

- *A log of intervals for each key, walked back from the tip.* Cheapest to append, but groups that
  never talk make each walk as long as the other group's history, and an interval's number needs a
  walk to the start.
- *A cursor pair for each instance, kept from the start of the run.* A planted overlap on a hot key
  would replay every earlier alternation of that pair first.
- *A track for each process and key, with a filter in front* (chosen). A rise proposes only the
  instances that it may complete, and the elimination starts at that rise. That is still the earliest
  match, because any earlier one was proposed by its own last rise.

**What went wrong.**

- The checker was bistable. Live at 500,000 messages/s it took about 0.15 core, but at 1M/s it fell
  behind and stayed there. We suspected the block cache. The cause was order: after a 15 ms timeout,
  lock events were taken before the routers' larger backlog had been read, so every handoff became an
  exhaustive search that ended in "unknown", which made the backlog larger. `Ripeness` now waits for
  causes for as long as they are arriving, and gives unripe events only a small allowance.
- `busy@$a AND busy@$b` on a trace of 600 processes found all 179,700 pairs in its first tenth, and
  then proposed them again on every rise: 54 s of CPU. A bit set of finished partners fixed it.
- `lock[$k]@$a AND lock[$k]@$b AND busy@$c` went through all keys on every rise of `busy`, and had
  not finished after 60 s. `Gate` skips that until the locks have overlapped once. After that it was
  slow again, until it [joined only the known overlaps](checker-cost.md#keys).
- The just-in-time compiler took 49% of all CPU in a 20 s replay (about 17 s), because each scratch
  access inlined its page fault. Lower inlining limits cut that to under 3 s, with the same thread
  time (14.3 s against 14.9 s, on a busy machine).

**Damaged stamps.** A taint bit alone spreads through a connected system in milliseconds, and would
make everything after one bad stamp unknown for ever. The rescue is that no event precedes its own
past: an end that follows the damaged receive cannot have been its cause.

That rescue first gave up whenever the starts' past had missing records, since they might hold more damage. Every later
start has a lost host in its past, so one bad stamp and one loss ended all detection across processes. No property noticed:
they demanded only matches that no fault preceded. Now the latest point of each missing stretch is a *suspect*, like a damaged
receive, and an end that follows every suspect is safe. `RecoveryTest` lets the faults end, has the survivors talk, and demands every later match.

| choice | why |
| --- | --- |
| Missing records that an untainted point has heard of are no suspect | otherwise an end must follow a lost host whose last words never come its way |
| That point must be in the starts' past | any other might arrive after a candidate was passed over, and two checkers would disagree |
| A candidate is passed over only when no late record could save it | the same |
| A prelude keeps the receives that brought news of a suspect, up to eight for each other history | without them, a chain through a process that fell quiet is trimmed, and no end can be shown to follow |
| Only suspects whose news was left out count as preceding every start | counting all trimmed ones was tried. Seed 587 of `RecoveryTest` then stopped for good, on damage that nobody had heard of |

A base of format 1 has no such receives. All of its suspects count as preceding every start, and if it heard of lost records,
no tainted start matches, as before.

**Keys that change hands in strict turns.** With a track for each process and key, every lock touched
three or four scattered pages. A replay of the standard load filled a 192 MiB page cache in under a
minute, and its cost for each tenth of the run then rose from about 1.6 s to 3.4 s. `Turns` notes such
intervals in the key's own record and in a sequential log, and enters them in tracks only in batches
or on an overlap. The same replay went from 22.3 s to 18.3 s of thread time, with a third less cache
(busy machine, one run each). The property tests caught the first version: `Gate` has to see every rise.

**WITHIN.** Holders that take turns by time alone never talk, so Lamport order said nothing, and
300,000 lease changes had not been checked after 40 s. Merging by wall time fixed that (2.6 s), but a
barrier by wall time alone made a causal chain under `WITHIN 1s` take 37 s. A barrier now works in
both senses, and both take about 2 s.
