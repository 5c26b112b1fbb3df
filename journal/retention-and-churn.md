# A retention where processes come and go

The figures are single runs on a shared machine.

## The problem

`soak --shape churning` ends 30 jobs a second, and starts as many under new names. With `--retain 10 --rate 300000`, one node reached 2.1 GiB in 150 s, and 2.9 GiB in 270 s.
It had trimmed 0.5 MiB of about 250.

## Memory

The guess was the 4 KiB that an ended process keeps. A heap dump showed 417 of 530 MB in the ring of slabs. A run's grant was 640 KiB for each process that it had ever had,
and the ring grows into its grant whenever a search misses it. The grant now follows the most processes that were alive at once. The node then took at most 1.38 GiB, in runs of up to 180 s.

That made checking slower as the run aged. A key's last holder had often ended long ago, no landmark has such a process, and the search now went back beyond the ring.
But whoever heard that process last is alive, and is in a landmark.

| CPU for the last 20 s of a replay of 140 s, at 200,000 messages a second | s |
| --- | --- |
| 1,500 MiB of caches | 2.6 |
| 386 MiB | 5.5 |
| 386 MiB, asking the landmarks about the last hearer | 2.1 |

Live, at 1.5M messages a second on one node, the median delay had reached 25 s after two minutes. With that question it stayed near 30 ms.

## Why nothing was trimmed

Each cause hid the next.

| cause | what was done |
| --- | --- |
| The shape has `ALL` watches, and gives its roster at the finish | Nothing. Any subset of the processes may turn out to be the roster, so any interval could match. Trimming on the guess that all are on it would trade a detection for a gap. `status` names the watch and the cost. The rows below were measured without those watches |
| The pivot was the process heard of last, often a job born after some source had ended. That source follows none of its points | If the source that is furthest behind has ended, the pivot is a live process that it had heard of |
| A process that has just opened could match anything, and a survey may nearly always meet one | Once any process has been given up, such a one is left a stranger. Before that it is waited for, so that a slow starter brings no gap |
| For an ended process, the search aimed at a time of which nobody had heard, and fell back to any old answer. One such answer holds the whole consistent cut back | It aims no higher than the last time heard. The cut had stalled at half of the bases, and now moves at each |

## Pauses

With trimming at work, the checker paused. The figures are from the same replay, with a base every 5 s.

| longest, in ms | step | slice of a survey |
| --- | --- | --- |
| at first | 527 | 8,018 |
| a witness for strangers halfway back to the cut, which all have heard of, and a cone that tries its witnesses before it scans | 18 | 3,655 |
| no search from each process that was given up earlier, and the better aim above | 20 | 383 |

## What is left

An ended process still costs: about 2 KiB in each base, much of it in its peers' tables, and its timeline in the checker. A history's table of peers only grows, and a process that restarts may use its old numbers.
So dropping one for good needs a record in the history's format that frees a number, and the same in the store's index and the ledger's lists. That was not built.
