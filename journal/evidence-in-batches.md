# Evidence in batches

## The problem

On a crowded machine, three plays of the audit waited 300 s in vain for a trim. Every node was still taking [evidence](evidence.md).

To reproduce it, two of them ran at once on three cores, where they need eight, with timers in `EvidenceTaker`:

```sh
testing/audit/run --seed 20270109 --stamps direct --jobs 2 paying-trimmed-all-killed paying-trimmed-stand-in-wiped
```

These are successive trims of `paying-trimmed-all-killed`, whose retention is 6 s:

| bases passed | detections chosen | time | verifying | explaining | committing |
| --- | --- | --- | --- | --- | --- |
| 1 | 7 | 15 s | 4 s | 10 s | 1 s |
| 1 | 100 | 69 s | 4 s | 57 s | 7 s |
| 5 | 500 | 162 s | 5 s | 119 s | 37 s |
| 34 | 3,294 | the play gave up | | | |

## Three causes

1. **Each detection waited four times.** It was explained as if a user had asked, with two barriers of the ledger and a step of the checker. Then it had a commit of its own.
2. **A late trim had a budget for each base that it passed.** So once 100 detections took longer than the time between bases, each trim was several times as long as the last. A faster loop alone would only have moved that threshold.
3. **All nodes did the same work.** They all stepped in after 5 s, and went through the same list side by side. Six nodes committed 400 pieces of evidence for 100 detections. One went on after another had trimmed.

The first guess blamed the commits, which had under a quarter of the time. The second was a verifier whose work is detections times history, since one pass took 48 s.
But it takes 0.1 to 5 ms of CPU for each detection in batches of 100 to 400. The rest of those passes was waiting.

## Options

| option | verdict |
| --- | --- |
| Explain up to 100 detections in a call, up to eight in a checker's slice, and commit them together | Chosen. The call returns what it has after 6 s, so a slow checker loses no work |
| Give a late trim at most four budgets | Chosen. An overloaded cluster then keeps less evidence, and not more history. A trim that was put off on purpose still hands its budget on |
| Step in by rank, 5 s apart, and only while no evidence comes | Chosen. It reduces the double work but does not end it, since a starved node can be silent for longer |
| Stop taking evidence at a deadline | Not built. One pass over a large run takes minutes, so a deadline would drop the evidence of rare detections |
| Use only the node's own checker, and save the new call between nodes | Not built. A node with a broken checker would trim after two minutes, though another could explain |
| Queue all of a batch's questions at once | Not built. A user's `explain` would wait behind them all |

## Results

The same two plays at once, one run of each build. Builds and tests shared the cores at times, and not equally. The three changes were not timed apart.

| | before | after |
| --- | --- | --- |
| the first trim of 100 detections, in the two plays | 69 s and 62 s | 16 s and 12 s |
| most detections chosen for a trim | 5,300 | 400 |
| `paying-trimmed-all-killed` | did not end | ended in 457 s |
| `paying-trimmed-stand-in-wiped` | ended in 1,088 s | ended in 445 s |

All that ended missed the limits on delay, and broke no other promise. In `paying-trimmed-all-killed` the restarted checkers fell up to 98 s behind.
One trim then went ahead after two minutes of failures, without most of its evidence.

Played one at a time on three cores, all three pass, and 100 detections mostly take 0.4 to 3 s:

| play | time | longest delay |
| --- | --- | --- |
| `paying-trimmed-all-killed` | 117 s | 0.7 s |
| `varied-trimmed-node-wiped` | 101 s | 0.8 s |
| `paying-trimmed-stand-in-wiped` | 132 s | 1.3 s |

Before, on a busier machine, the first took 343 s alone, of which it waited 111 s for its last trim.

Five more plays had the same three cores. `trimmed-watch-added` and `trimmed-stranger` passed. Three missed only the limit of 1 s on delay, and the cause was not looked for:

| play | longest delay | when |
| --- | --- | --- |
| `trimmed-rearmed` | 3.1 s | at a re-arming, just after all nodes had restarted |
| `trimmed-long-pause` | 1.6 s | at an election, as the play began |
| `trimmed-node-wiped` | 1.5 s | at an election, just after a wipe |

`EvidenceTakerTest` bounds the barriers, calls, commits and reads for 300 detections, which took 603 barriers before. `RunCheckerTest` bounds the checker's steps, and `EvidenceBudgetTest` the work of a late trim.

## What is left

The verifier takes 1 MiB of detections in a pass, to bound its heap. A trim with many wide cuts therefore still reads the history several times.
