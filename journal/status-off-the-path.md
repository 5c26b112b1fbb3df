# A status that stalls nothing

## The problem

Prometheus and the live page ask for the status every few seconds. In a profile of 0.5.0 on three crowded cores, with the
fleet's 1,000 watches and a status every 5 s, answering took more of the checkers' own threads than checking did: 0.21
cores against 0.15. Each answer was made in one go, between two steps. On separate machines, a store that lacked much
spent most of its one thread on the same question.

## Causes and choices

| cause | options | chosen |
| --- | --- | --- |
| A store summed the bytes that it lacked. Each hole searched all holes from the start | Keep a running sum; count on another thread | Neither: only one test read the sum. The status names the histories, from what the repairer has already found |
| The repairer's own review made the same searches at every tick | | Ranges are searched by halves |
| Each of 2,500 parts of watches asked of each of 2,000 processes whether it was a stranger | Ask only a watch's first part; keep the last answer for some seconds | A part keeps the list of those that its base did not vouch for, which is mostly empty. Detections and surveys ask too, and gain as well |
| The rest still takes 30 to 100 ms for 1,000 watches | Work from a copy on another thread | Slices of 2 ms between steps. A copy would cost as much as the answer |

A checker that is behind takes few steps, so there a slice may take an eighth of a step. If the answer takes over half a
second, the caller gets the last one, as before.

In a replay of the fleet, a report after a base took 265 ms in one piece, and now takes about 55 in slices. Those are
single runs of thread CPU on a crowded machine.

## Tests

`UnsyncedPagesTest` counts a status's looks at holes, `ManyStrangersTest` a report's effort, and `ProgressRequestsTest` the
watches in a slice.

## What is left

Counting each term's intervals is half of a report, and the status does not show them. Each node also lists all its
histories for each status, though not on the path of pages.
