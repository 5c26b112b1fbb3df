# A thousand watches

## Problem

Each watch kept its own index of every key of its flags, and had a turn in every step. The [fleet](fleet.md) with 1,000 watches found none of its plants in time.
Replaying its recording with one kind of watch at a time showed four separate costs, of which only one was duplication.

All figures are single runs on a shared and overloaded machine, where the same replay varied by half. The recording has 2,001 processes and 45M messages. Times are elapsed ns a message on one thread,
and include 130 to 280 for the index of that day. Effort is counted, and does not vary.

**Roofline.** A change must be indexed once, whoever watches it, and a match proved once for each watch that has it. So the fleet's 1,000 watches should cost what its twenty do, plus the changes of the 22 teams that the twenty leave out.

## What each change gained

| change | watches | before | after |
| --- | --- | --- | --- |
| A watch gets only its own processes' changes | 44 `ALL` and `AT LEAST`, on a team each | 713; effort 24.3 | 290; 6.1 |
| | 28 pairs with both variables `IN` one team | over 3,300: stopped | 163 |
| Watches with nothing to do sleep | 700 on named processes and keys | 385 | 230 |
| Literal keys are counted as their changes come, not by a scan for each watch | 700 on a key each, with process variables | over 3,300 | 280 |
| Kin share a matcher | 784 pairs of teams | just 28 of them took over 3,300 | see below |
| | 300 that differ in `WITHIN` | not run | 379, with 71,400 detections |
| All of these | the twenty | 711; 18.8; scratch 199 MiB | 702; 13.4; 46 MiB |
| | 1,057 | never finished | 791; 19.5; 107 MiB |

The first row was a surprise. `IN` was applied only once a holder had overlapped another, so a watch on one team paid for all teams, and left the fast path whenever strangers overlapped.

## How to share

Only the chosen design was built.

| option | verdict |
| --- | --- |
| One index of each flag for all watches | What an index may skip depends on the condition: turns, logs of holds and barriers all rest on who must not overlap whom |
| Check the widest condition as a watch, and deal out its detections | Its earliest match is not that of a watch with `WITHIN` or `since`, and its gaps have no owner |
| Share up to the proposal, and let each watch decide | Chosen. Proposals are rare, and all that is a watch's own comes after them |

**Sharing is not always a gain.** With one watch for each cell, and the same keys in every cell, the widest condition holds all the time. So kin are first divided into clans, by the globs that they have in common.
A clan gets a pool if the combinations of globs that nobody watches are few, against how often a process would be indexed again. For the same reason `WITHIN` and `FOR` never share with a watch that has neither:
leases that pass with no message would all overlap.

**A late watch cannot simply join**, since the pool's earlier proposals are gone. It starts in a pool of its own, whose pages are freed when it moves. It moves once it has nothing pending, and has seen every start that the other pool has.
Widening a pool is the same move in the other direction.

**Near misses cannot be shared.** A pool compares a holder with the last one, who is mostly of another team. So a question starts a copy of the watch, which goes through the run alone.

## Outside the checker

A profile of six nodes under the live fleet showed a twentieth of their CPU in the parser: placement parsed every condition at each review, and every detection had each checker review all its watches.

With a retention, finding what can be trimmed cost more than checking: 873 ns a message against 495, and 63 to 218 with twenty watches.

| try | outcome |
| --- | --- |
| One search for all parts of a watch, and one pivot for a pool's members | Still 873. The shared pivot seemed to know too little, so each member fell back on its own |
| A narrow watch goes by a wide one's finished search, if that knows its processes well | Still 873 |
| Print what the searches find | The common past was at time 5,193 of 41,410, for every watch. A search stopped at the first time after the floor, however old. So a base freed an eighth of what it could, with twenty watches too |
| Ask first for a time in the last eighth | 37,659 of 41,410, and 664 ns |
| Ask pools first. The width of one had been taken from the narrowest of its globs | 385 in the first minute, and 258 in the second |

Two minutes of the recording in a loop, with snapshots and a retention of one minute, then gave this. Each pair is the first minute and the second. The heap includes the recording.

| watches | checking, ns | trimming, ns | heap, MiB | scratch, MiB | bases written, MiB |
| --- | --- | --- | --- | --- | --- |
| 20 | 392; 296 | 215; 114 | 1,149 | 184; 409 | 137; 185 |
| 1,057 | 532; 394 | 385; 258 | 1,280 | 239; 485 | 132; 203 |

A live fleet with all 1,000 watches and a retention, but at 200,000 messages a second on one node and two shippers, got all 1,440 answers right. The node took 1.1 cores, with a p50 of 37 and a p99 of 199 ms.

## Left

- **The live fleet's targets were not shown.** Both tries, on six nodes, fell behind on a machine with a load of over 100. By the replay, two racers need about two cores for checking and trimming, before stores and ledger.
  A burst's second takes some 3 s of checking, so a p99 of 100 ms needs it spread evenly over four threads or more. Most of it is searches, in `ChainCover`, `Turns` and `Readers`.
- `ALL` and `AT LEAST` watches share nothing. On different processes they need not, but many on the same ones each index those.
- Kin that name few of their possible pairs stay apart. 700 random pairs of named processes took 487 ns and 180 MiB of scratch.
- A member with over 16 doubtful matches leaves its pool, since only its own matcher can skip what doubts hide. Where stamps are often missing, the cost is again by watch.
- A watch that began alone stays alone when kin come later.
