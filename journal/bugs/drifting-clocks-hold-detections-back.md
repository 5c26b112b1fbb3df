# Drifting clocks held detections back for minutes

**How it showed.** In [a run of the fleet](breach-of-many-hosts-stops-the-ledger.md) with one machine's clock moved, detections came two minutes late, one plant never came, and two verdicts differed. Nobody had read the report.

**How it was reproduced.** Three nodes and three `soak-agent`s ran `soak --shape fleet --retain 60 --seed 7` on one machine. A preloaded library moved the clocks of one agent, with its shippers and its service.

| that agent's clock | scale; hosts; cores | before: plants found only at the finish; p99 | after |
| --- | --- | --- | --- |
| slews by 0.6 ms a second for 30 s, and stays there | 0.1; 12; 3 | 111 of 1,432; 67 s | none; 1.6 s |
| swings to 13.6 ms and back, every 16 s | 0.3; 12; 4 | none; 22 s, and 90 plants behind at the end | none; 4.8 s, and level from the second swing on |
| is set forward by 0.6 ms each second, 30 times | 0.1; 18; 3 | 103 of 1,432; 62 s | not run |
| is set forward by 3 ms each second, 14 times | 0.1; 18; 3 | not run | none; 1.3 s |
| is set by 15 ms each second, 12 times forward and 12 back | 0.1; 18; 4 | not run | none, but 16 never came; 9.4 s |

Each figure is one run, on a machine that others kept busy, and the changes were timed only together.

**Was an answer wrong?** None of these runs had a false alarm or a false verdict. Each verdict that differed was `incomplete` or `detected`, with a gap of the breach. Each of the 16 plants lies in a gap of its watch.
They were leases under `WITHIN 50ms`, while a clock was being set. The jumps of one machine's hosts add up, and then exceed what the watch allows. That probably took the fleet's plant too, whose records are gone.

**Causes and fixes.**

| cause | fix | test |
| --- | --- | --- |
| A process that still lived had to be seen at a time after the other's start. While a breach lasts, no time is. So every `WHILE ALIVE` match waited for the breach's end, as did any with an open interval. | What the process has heard is asked, as it already was once it had ended. A cut of over six still waits. | `DifferingClocksTest.whatMessagesProveIsReportedWhileTheBreachLasts` |
| A clock at the edge of the tolerance began and ended a breach at each swing. Each time the timed watches started again, so no base was made, and each pass was longer than the last. | A shipper whose breach comes back within a minute waits twice that calm before it reports the next end. The end keeps its true time. The calms in between become part of the breach. | `ClockWatchTest.aClockThatHoversAtTheToleranceEndsItsBreachOnlyTwice` |
| If a timed detection was on its way when the clocks changed, the whole checker went back to its snapshot. Any other detection waited 0.2 s. | The outbox withdraws it, and a survey starts again. Only if a snapshot or a base already counts on it does the checker go back. Others are sent again at once. | `RunCheckerTest.theNewsOfAJumpRestartsNoCheckerAndDelaysNoPlainWatch` |
| A watch named 64 gaps of the clocks, and left the rest out. The verdict was right, but a missing match could lie in no named gap. | One gap of the whole run stands for the rest. | `DifferingClocksTest.oneGapOfTheWholeRunStandsForTheProcessesThatAreTooManyToName` |
| `soak` did not say whether a miss lay in a gap. | It gives `missed_in_gaps` and `verdicts_with_gaps`. | `ScorecardTest` |

A report also no longer asks, for each breach, whether that clock is alone. It still joins the breaches: 0.1 ms a report with 300 hosts in one, and 0.5 ms with 1,000.

**A wrong guess.** We had put the two minutes down to the checking again. In the first row that took about 5 s, and the rest was the wait for the breach's end.

**What is left.** A timed watch is still checked again from its base, or with no retention from the run's start, when a breach begins or ends and at each jump.
In a replay of the full fleet on one thread, its three timed watches took about 9 s for that, both after 20 s of history and after 40 s. Live, they took 1.1 s for each 5 s.

| way to bound it | why not |
| --- | --- |
| Keep a frozen copy of each timed watch, some seconds old | A scratch has one fork, which scouts use, and a pool would have to go back with its members. Every run would pay for the copied pages. |
| Go on under the new clocks, and check again only before a verdict | A later match could be reported in place of one that the old clocks had ruled out. The matchers also keep deadlines by the old clocks. |
