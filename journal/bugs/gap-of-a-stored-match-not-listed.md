# A checker that took over did not list the gap of a stored match

Fixed.

**Effect.** A detection named a gap, and its watch did not list it.

**Cause.** A checker that starts at a base must not decide an instance whose match is stored. If that match lies in the base's cut, the elimination goes on past it,
and a doubtful match that it meets there is no gap. So it dropped every stored instance, also one whose match and gap both lie after the base.
The same held for the gaps of wall clocks and of unseen deaths. With `AT LEAST` it needed no retention, since the slower racer yields before it decides.

| option | why not |
| --- | --- |
| Compare the heads with the stored cut, and name a gap only before it | Four matchers would need it, and `AT LEAST` may have chosen other processes. The words can differ too: before the first base a gap names an interval by its number, and later by its first event |
| Let the ledger merge the gaps of a watch's detections | The state machine would decode every detection, and gain state |
| **The checker that yields reads the stored detection, and lists its gaps** | Chosen. All matchers yield in one place, and the words are the detection's |

The read is left out where a flood would pay for it: when the checker has itself found the match, and has met no gap.

**A wrong guess.** Reading only if the run has a doubt looked free. But a watch without variables yields as it is added, before its checker has read any history.

Tests: `TrimmedDoubtsTest.aGapBetweenTheBaseAndAStoredMatchOutlivesItsChecker`, and the property `DoubtsTest.aCheckerThatTakesOverListsTheGapsOfStoredDetections`.
The older property replaced its checkers only just after a base, which then had all their gaps.
