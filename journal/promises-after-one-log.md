# The promises, checked after the one-log data path

A tester, a model that wrote none of the code, checked [the five promises](../docs/guarantees.md#the-five-promises) on real
nodes. The aim was what had just changed: racers that lead half of the shards, the keyed matcher's tables, and
[forgetting](forgetting-processes.md). It found no wrong detection or verdict, and no loss. It found one way to stop trimming.

## Method

One JVM had twelve lasting Java probes and short-lived jobs, on three or four spools with a shipper each. It made 300 to 800
moves a second, and 2,000 to 25,000 for two seconds in every ten. It left out one stamp in 400 at a handover, and kept a diary with
vector clocks of its own. One job in ten reused a name, and stamps of dead jobs were accepted minutes later. There were up to 18
watches: locks, readers and writers, `HOLDS`, `TWICE`, `NOT ONCE`, `ALL`, outages and `WHILE ALIVE`, four of them added halfway.

Faults were aimed at the racers, during bursts. A script recorded every node's stream, and compared it and the final report with
the diary. It looked for missed, false and doubled detections, and for gaps. It checked proofs, and for pairs of terms that the
cut was the earliest. It also compared the report of an opened export, and ran `verify` and `explain`.

All ran on three cores, mostly beside the full tests, so **no delay was judged.** The scripts are not in the repository.
An "eager" build gives a process up after 5 s and forgets 200 at a time, in place of 60 s and 16,384.

| build | nodes | retention | jobs | faults | detections, all right |
| --- | --- | --- | --- | --- | --- |
| `09ee8536` | 3 | none | 0 | pause, a node stopped, restart of all, shippers | 528 |
| `f2488a0c` | 5, spread 2 | none | 0 | kill, pause, wipe, shippers | 2,078 |
| `09ee8536`, eager | 3 | 4 s | 6,354, about 1,000 forgotten | kill, pause, wipe, restart of all, shippers | 738 |
| `f2488a0c`, eager | 4, spread 2 | 3 s | 5,005, hardly any forgotten | kill, wipe, shippers | 956 |
| `09ee8536` | 3 | 4 s | 32,392, none forgotten | kill, wipe, restart of all, shippers | 1,363 |
| `f2488a0c` | 3 | 4 s | 44,963, none forgotten | kill, pause, shippers | 1,086 |
| `4bf0f9e9` | 3 | 4 s | 20,818, about 18,000 forgotten | kill, pause of one and of all, shippers | 554 |
| 0.5.0, then `09ee8536`, eager | 3 | 4 s | 1,742, none forgotten | upgrade while live, pause, shippers | 311 |
| 0.5.0, then `4bf0f9e9`, eager | 3 | 4 s | 2,044, about 1,500 forgotten | upgrade while live, kill, pause, shippers | 243 |

The two runs of over 30,000 jobs fell behind in trimming. Some of their watches were removed to help, and are not counted.
Neither got as far as the end of `verify`, or an export. The run that did forget 18,000 had no keyed outage, no `WHILE ALIVE` and no late watch,
and slowed to five jobs a second after 20,000.

A second script played the same small scenes into a run that forgets (eager) and one with no retention, for 22 forms of watch.
After the forgetting came strangers, namesakes, old stamps, a late host and late watches. Of 705 watches, none had an extra
detection, and none lacked one without a gap.

## Findings

- **Reused names stop the trimming of a watch on the wall clock.** Jobs took their names at random from 1,000, on one host, so most
  were restarts. On one eager node with a retention of 2 s, a plain lock watch kept 22 to 31 KB throughout. With `WHILE ALIVE` or
  `WITHIN 0ms` it went from 57 to 204 KB in a minute, and the hold aged as fast as time passed. With 20 names it was flat, and so it was with a new name for each job. On the
  usual build the cut moved about 8 s in over five minutes. The likely cause is `TrimBounds.keepSignsOfLife`: a process that has come back is
  not gone, so its first death pins the cut, however old. Some such process is always back. That has since been [mended](bugs/reused-names-stop-trimming.md).
- The count of a `NOT ONCE` term left out forgotten processes, and was not marked as a bound. That is mended.
- At 35,000 histories, 11 of 33 stacks of the checker were looking for new deaths, and 8 were reporting progress. Each `status` walks
  all histories under the ledger's lock. For outages, `verify` fetches histories one by one, and had not ended after four minutes.

Of the known cases, 32 of 33 were right. The other is the match that a lost host leaves undecided, which is a
[stated limit](../docs/guarantees.md#limits).

## Not reached

Power cuts, partitions, full disks, TLS, skewed clocks, `vector` stamps, gauges and `CYCLE` under faults, the audit, most known cases, and
any rate near the targets.
