# A million detections

All figures are from one shared 32-core machine with a load average of 20 to 65. The same run could take
twice as long a minute later, so only pairs taken close together mean much.

## Problem

A watch with a million detections committed 10,000 to 18,000 a second, more than doubled another watch's
delay, and took a node to 1.3 GiB. The same path was half of a `check` with many detections.

Each detection was a Smile document that spelled out its field names. It was looked up in RocksDB three
times, singly, and written under three keys, all under the lock that every reader needs.

## Changes

| change | why |
| --- | --- |
| A packed form of its own, in which a clock names processes by number | no field names and no reflection. The widest cut now fits without deflating |
| Blocks of 16 KiB, and one key a detection, for its instance | a page is a few seeks, not two look-ups a detection |
| One batched look-up when a command is applied. The sender looks only until it meets a new instance | racers go in much the same order |
| The table is written without the lock | a checker's thread waited there for the flood |
| In a flood, the second racer holds back for 200 ms, not 40 | a slow commit would make it send everything again |
| `report --json` fetches a page while it writes one, and parses without Jackson's unwrapping | the client alone took 16 s of CPU |

## Measured

Three nodes with TLS, each in a network namespace, and a driver that is not in the repository. A second
watch has 50 detections a second, and its delay is from the `set` to the subscriber. One run a row.

| flood | version | took | other watch: p50 before, p50, p99 | peak resident |
| --- | --- | --- | --- | --- |
| all at once | old | 56 s | 19, 42, 363 ms | 1.26 GiB |
| all at once | pieces of 96 KiB | 25 s | 20, 26, 389 ms | 0.91 GiB |
| all at once | the same | 29 s | 16, 45, 425 ms | 0.90 GiB |
| all at once | **pieces of 64 KiB** | 33 s | 20, 27, 451 ms | 0.93 GiB |
| half a million at once | pieces of 48 KiB | 29 s | 30, 28, 539 ms | 0.73 GiB |
| 25,000 a second | old | 65 s | 21, 48, 242 ms | 1.29 GiB |
| 25,000 a second | pieces of 96 KiB | 40 s | 14, 23, 124 ms | 0.91 GiB |

A watch has one piece on its way at a time, so larger pieces are faster, and whatever is committed behind
one waits until it is applied and streamed. 64 KiB is a compromise that these runs are too noisy to prove.

| command | old | new |
| --- | --- | --- |
| `report`, 10 or a million detections | 0.9 s | 1.2 to 1.5 s, under more load |
| `report --json`, 10 detections | 1.0 s | 1.3 to 1.5 s, likewise |
| `report --json`, a million (600 MB) | 35 s | 16 and 21 s |
| `check --json`, 179,700 detections, alternately | 17.8, 20.7, 16.8 s | 8.7, 10.5, 9.5 s |
| `check --json`, about a million | 93 s | 48 s |

The checks are `busy@$a AND busy@$b` on `measuring/benchmarks/make-trace.py 600 150000` and `1415 100000`. In the
first, the checker now has twice the samples of the ledger and the report together.

## What is left

**The other watch's p99 missed its 100 ms** ([since mended](checker-cost.md#pauses)), and in a sudden flood it is no better than before. It comes
from two kinds of spike, whose causes are not confirmed:

- 400 to 500 ms in the first three seconds, while four million events arrive. A paced flood has none. The
  checker lets events wait for a backlog of history to be read, even if they do not depend on it.
- 200 to 450 ms once or twice later, at about the time of the checkers' first checkpoints. These sync a
  large scratch file, here to the one disk that all three nodes share.

**Wrong guess.** The smaller form alone was expected to be enough. With all processes held to six busy cores,
a million still took 91 s, of which applying them was 12. A Raft entry costs the same however small it is.
