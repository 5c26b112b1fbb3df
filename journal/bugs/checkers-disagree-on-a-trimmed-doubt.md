# A checker that started at a base had a gap where the running one had a match

Found by CI: `HoldsTest.missingHistoryAndStampsGiveNoFalseAlarmAndNoSilentMiss`, seed 20000000000014. It was not shown on separate processes.

**How it showed.** Two checkers with the same base judged the same two holds. One reported them. The other, which had started at that base, said that a trimmed doubt might rule them out.

**Cause.** The clocks could not put the doubt before the ends, so it took the receive by which another process had heard of it. That was trimmed too.
A running checker remembers who heard each process's last word, but a prelude kept that only for processes that had ended. It has nothing to do with holds.

**Fix.** The prelude of a tainted history keeps the last stamp from every peer.

**Cost.** One more receive for each peer in such a prelude. Making it no longer skips receives in bulk. Neither was measured.

**Left open.** With `direct` stamps, news that came only by an earlier stamp from a peer is still forgotten, which gives a needless gap if the clocks cannot decide.
Keeping all such receives [does not fit](../doubts.md#with-a-retention). `TrimmedDoubtsTest.soDoesOneThatHeardOfThemByAnEarlierStampOfARelay` shows it.

**Test.** `TrimmedDoubtsTest.soDoesOneThatOnlyTheStampsPutAfterThem`.
