# One slow clock delays every `AT LEAST` detection

Found by the tester of `watches`, a model. Mended: see "The fix".

**How it showed.** One host's clock was five minutes slow. Its process fitted the glob, and was idle. Two other processes broke `AT LEAST 2`, and no detection came in 30 s.
It is late, and not lost: it comes when that clock reaches the match's start, or the process ends.

**Cause.** Of concurrent matches, `AT LEAST` reports the first by the wall clock. So it waits until each process has been seen alive after the match began, by that process's own clock.

**What was considered.** No change was built.

- Report once the match's causal past is read. No other match then precedes it. But the slow process may later start a concurrent interval that is first by the wall clock, and a checker that
  starts afresh would choose that one. This breaks "every checker finds the same one".
- Wait for at most a second. That breaks the same promise, and lets a timeout decide an answer.
- Order by Lamport time. An idle process then never passes any point, even with a true clock.

**Why no order of today's records will do.** `a` and `b` are on one host, `c` and `d` on another, and nobody sends.

1. `a` and `b` break the count. Five minutes later `c` and `d` do, and their clock is five minutes slow.
2. `c` and `d` break it. Five minutes later `a` and `b` do, and their clock is five minutes slow.

Both leave the same histories. A checker that does not wait reports `a` and `b` in the first and `c` and `d` in the second, while one that starts afterwards must give one answer for both.

**Nor does an offset from the shipper.** The sweep needs only some fixed order, so a history could open with its host's offset from the nodes' clocks. That is sound, and would pass the case, but it moves the delay:

- A clock that is slow at boot and then set right, the usual way of it, leaves its processes with a wrong offset for life. Their matches are then late, which today they are not.
- A process that opens before its shipper has reached a node has no offset. If it is the nodes' clocks that are off, it delays the matches of all others.
- The offset cannot be corrected later. An idle or paused process writes nothing, and a correction from outside its history reaches two checkers at different points of it.

Only a clock that never steps, in every event of every probe, would do. That was not built.

**The fix.** Shippers now check the clocks, so a clock that slow is a [breach](../clock-tolerance.md). In a breach the sweep waits for no sighting, which is the first option above. No other match precedes the one that it reports.
The two executions show that the choice cannot then be the same on every checker, so the manual says that the first to be stored stands. Outside a breach the wait is at most the tolerance longer.

**Test.** `DifferingClocksTest.aSlowClockDelaysNoCountedCut`.

## The wait named nobody: mended

A process on a lost host holds the match in the same way. `abandon --host` does not end that before the finish, since a checker does not know which histories the host had. `status` said only that the watch
waited for "every process". It now names one, and `abandon --process`, which does end the wait. The test is `SilentMemberTest`.
