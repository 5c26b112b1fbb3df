# A base forgets the counts of keys that have rested

## The problem

So that interval numbers go on, a base keeps a count for each key that each process has held. With keys that never repeat, that grew without end under any retention:
the ledger reached 1 GiB at 21 million keys. The fleet makes 37,500 new keys a second, which is 10 billion in 72 hours.

No bounded state can give exact numbers there, since a key may come back at any time. So a rested key's number may be a marked lower bound. Cuts and verdicts do not use the counts.

## Options

| option | verdict |
| --- | --- |
| Drop whole layers once they are old | A busy key's early counts are in those layers too, so every number would become a bound |
| A time in each entry, and drop old entries at a merge | An entry is of one process. A key that passes among 600 holders rests on each of them, though it is never at rest |
| Sort by key in place of table and key, so that a merge sees a key whole | A new format, and a look-up reads the entries of all the key's holders |
| **Two ages of layers, and a filter of the young layers' keys** | Chosen. Entries keep their format |

Young layers are not merged with old ones. Once they span a retention, all become old. If the old ones had over 16 MiB, that merge keeps only the keys of the young ones.
The filter is a bitmap with one hash and at most 32 MiB. A wrong yes only keeps a key until the next time, when the seed differs.

- **A long lease gets no new count**, and would look rested. So the first young base notes the keys that are up in its parent's preludes.
- **A new key cannot be told from a forgotten one**, so both are marked. To spare the busy keys that mark, the first forgetting lists those that it keeps, and later ones thin that list by the same filter.
- **A key that a part has only under `NOT` is never forgotten.** Its count is a negative difference, so without it a number would be too high.
- The 16 MiB keep small runs exact. An allowance in step with the history was tried on paper: it gave the fleet's ledger a sawtooth as large as its whole kept history.

`ForgettingTest` holds each number to be exact or a marked bound, and only a rest to make it one. `BaseGrowthTest` was expected to fail, and now passes with no allowance and a clock that moves.

## Writing each count once

`long-run` on the fleet shape, with fresh keys and a retention of a minute, on a shared machine. Samples are the profiler's, over three minutes of load.

| | before | after |
| --- | --- | --- |
| MiB of bases in each of the first three minutes | 151, 203, 433 | 116, 117, 236 |
| samples in merges | 691 | 218 |
| samples in surveys | 946 | 232 |
| samples in the search for a consistent cut | 416 | 0 |
| samples in all trimming | 4,309 | 3,057 |

- Young layers were merged as they came, and again at the forgetting, which keeps all of them. Now a large merge waits for six bases, and a forgetting writes only what survives of the old layers.
- A survey searched one cone from each of 2,000 processes. Now it asks from both ends whether the process follows the point so far, and few do not. With that, the cut by Lamport time was also good enough each time.
- The third minute has the first forgetting, which once lists every key in use.
- Of a base of 60 MB, 14 are preludes, which a longer retention makes negligible. The rest is counts. Keys in binary would save perhaps a third, and were not tried, since stored layers spell them in digits.
- The floor is one pass that decodes the receives, which was an eighth of the samples.

## The long run

Both runs have the fleet shape and fresh keys, on a shared machine. They have no store or ledger, and with fresh keys `long-run` checks no answers.

| | the fleet: 2,001 processes, 1.5M messages a second | 201 processes, 100 watches, 52,000 a second |
| --- | --- | --- |
| load; period; retention | 24 min; 3 min; 1 min | 5 h; 30 min; 5 min |
| checking, ns a message, from the second period on | 429 to 486 | 1,400 to 1,748 |
| trimming | 116 to 162 | 135 to 180 |
| bases written in a period, MiB | 357 to 404 | 93 to 95 |
| bases kept, MiB | 305 to 516 | 39 to 63 |

None of these has a trend. The smaller run's heap rose from 334 to 448 MiB, while the benchmark's own set of detections grew by 650,000.
The size of the scratch file was read only in the first three periods: 507 MiB in the second and third, and 87 and 88.
The smaller run's had 118 MiB near its end. Its 800,000 detections, which a checker remembers, would account for that, but this was not checked.

## What is left

Preludes still grow with the processes that a run has had, and with keys under `NOT`.
