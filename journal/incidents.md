# Incidents

## The problem

One bad seed list gave 631 detections, and nothing said that they were one event.

## What is grouped

An incident is the detections of one watch on one set of processes, chained by pauses of up to 30 s. Joining all sets that share a process gives fewer, but in a busy service everything becomes one, and "between node-2 and node-3" is lost.
Stretches of time are merged, so a late host changes no grouping.

| where to group | verdict |
| --- | --- |
| In the ledger | It would be a stored format, and work on the commit path, for a rule that may well change |
| In each client | The page would fetch a million detections |
| On the node that is asked, as a cache | Chosen. Each detection is read once, in bounded steps |

The price is that overlaps count as they were known at detection. Settling the rest takes a pass over the histories, so the summary says "at least" or "may have".

## A million detections

Five pairs of processes, 200,000 keys each, found live. One node and the client shared three cores of a machine with a load average of 40 to 60, so read the times as ratios. Single runs, unless a range is given.

| what | time |
| --- | --- |
| `report`, first after the node's start; later | 8 s; 1.4 to 1.9 s |
| `report --incident N` | 10.1 s, and 1.5 s once it stopped at a full page |
| `report --baseline`, of 708 MB | 14.7 s |
| the page after the node's start: list; first incidents; all incidents | 0.8; 2.9; 6.6 s |
| the page later, and one incident's list | 0.3 s |
| the page, searching for a key that no detection has | 5 s |

The worst was `report --json`. In a profile, 44% went to settling overlaps: each page of 2,000 detections read the histories from their start.

| `report --json` | CPU | peak memory |
| --- | --- | --- |
| a pass for each page, two runs | 32 to 34 s | 0.7 GB |
| batches of 64 MiB, two runs | 26 to 28 s | 2.1 GB |
| read ahead, and keep only the unsettled ones, five runs | 21 to 24 s | 0.37 GB |

Batches were the first guess. They cut the passes, but every batch outlived the young generation, and collections took 7.6 s. Reading ahead decodes each detection twice, and still wins. The last two gave the same bytes.
Ids, finding each detection's incident, and writing JSON take about equal parts of what is left.
