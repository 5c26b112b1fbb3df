# One slow clock delays every `AT LEAST` detection

Found by the tester of `watches`, a model. **Open.**

**How it showed.** One host's clock was five minutes slow. Its process fitted the glob, and was idle. Two other processes broke `AT LEAST 2`, and no detection came in 30 s.
It is late, and not lost: it comes when that clock reaches the match's start, or the process ends.

**Cause.** Of concurrent matches, `AT LEAST` reports the first by the wall clock. So it waits until each process has been seen alive after the match began, by that process's own clock.

**What was considered.** No change was built.

- Report once the match's causal past is read. No other match then precedes it. But the slow process may later start a concurrent interval that is first by the wall clock, and a checker that
  starts afresh would choose that one. This breaks "every checker finds the same one".
- Wait for at most a second. That breaks the same promise, and lets a timeout decide an answer.
- Order by Lamport time. An idle process then never passes any point, even with a true clock.

An order that all checkers share must come from the histories, and today nothing in them shows an idle process to have passed a moment of another host. A real fix would record each host's offset from
one clock in its histories, which is a new format.

**Test.** `OpenLimitsTest.aSlowClockDelaysNoCountedCut`, expected to fail.
