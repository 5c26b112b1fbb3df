# A signal that only its sender knew to lack a stamp was a false alarm

Found by the testers of `probes` and of the connectors, who are models.

**How it showed.** A clean handover was `detected` when the receiver was on another host, in four cases: a lock's holder
never reached the stamp store; Redis stalled under a client that was not lent; `stamp(ByteBuffer)` had no free byte; a
Kafka record filled a limit that is not the default.

**Cause.** The receiver saw nothing amiss, and only a receiver could record a doubt.

**Fix.** A new record, SIGNAL, and the hazard `UnsentStamps`. An interval that ended before the signal matches only
starts that are before it in real time. The lock wrapper knows at its acquire, so it announces the signal before the flag
rises. Whoever has read the rise has then read the doubt, and an open interval waits for a sighting.

**A second fix.** The hazard first covered only the sender's own intervals. It now covers any end in the signal's past: of
each sender's signals that some start may follow, it takes the last, and searches that one's cone. An open interval waits if that cone has
records of its process that have yet to arrive. A second reader, who was a model, found that we had left that case out.

**A third.** An open interval still did not wait if the cone only might have such records, by way of another process that was late too.
With both hosts late, that was a false alarm. Open and closed intervals now share one rule for missing records. It was found by reading, and
`aMatchWaitsForAnEndThatARelayMayHaveHeardOfFromALateProcess` failed before it. Another test has the case of a go-between that lost its records.

**A limit.** A checker that has both intervals but not yet the signal reports the match. It then has the very records of
[a run with no such signal](stamp-that-does-not-fit-false-alarm.md), whose match is real. A gap will not do, since it would
have to replace every match that did not overlap in real time. Nor will waiting: every detection would wait for every
host, and one dead host would stop them all. `UnsentStampsTest.aMatchDoesNotWaitForARelayWhoseHostIsLate` has that case.

**Rejected.** A kind of DAMAGE in place of a new record: it would taint all that the sender does later. Asking the stamps
whether a start came before the signal: the answer would depend on which histories had arrived.

**Cost.** A record type in history version 4. After such a signal, true predicted matches of the sender's earlier
intervals are gaps. `verify` does not read the record, so it is as lenient as before.

**Tests.** `UnsentStampsTest`, `TrimmedDoubtsTest.aSignalThatWasAnnouncedBeforeTheBaseStillCounts`, and three that were
expected to fail: `StampedLocksTest.soIsOneThatLeftNothingInAnOutageThatNobodyElseSaw` and
`aStampThatAnUnknownClientOwesIsNoFalseAlarmWhileItsProgramIdles`, and `KafkaStampsTest.soIsOneUnderAnotherLimitThanTheDefault`.
