# A signal that only its sender knew to lack a stamp was a false alarm

Found by the testers of `probes` and of the connectors, who are models.

**How it showed.** A clean handover was `detected` when the receiver was on another host, in four cases: a lock's holder
never reached the stamp store; Redis stalled under a client that was not lent; `stamp(ByteBuffer)` had no free byte; a
Kafka record filled a limit that is not the default.

**Cause.** The receiver saw nothing amiss, and only a receiver could record a doubt.

**Fix.** A new record, SIGNAL, and the hazard `UnsentStamps`. An interval that ended before the signal matches only
starts that are before it in real time. The lock wrapper knows at its acquire, so it announces the signal before the flag
rises. Whoever has read the rise has then read the doubt, and an open interval waits for a sighting.

**Still open.** A checker that has an interval's end but not yet a later signal reports the match, as it does for an
interval of a third process that the sender had heard from. To rule those out, every detection would have to wait for
every host: see [the two executions](stamp-that-does-not-fit-false-alarm.md). A stamp store that fails over to older data
has acknowledged every call, so neither side has anything to record.

**Rejected.** A kind of DAMAGE in place of a new record: it would taint all that the sender does later. Asking the stamps
whether a start came before the signal: the answer would depend on which histories had arrived.

**Cost.** A record type in history version 4. After such a signal, true predicted matches of the sender's earlier
intervals are gaps. `verify` does not read the record, so it is as lenient as before.

**Tests.** `UnsentStampsTest`, `TrimmedDoubtsTest.aSignalThatWasAnnouncedBeforeTheBaseStillCounts`, and three that were
expected to fail: `StampedLocksTest.soIsOneThatLeftNothingInAnOutageThatNobodyElseSaw` and
`aStampThatAnUnknownClientOwesIsNoFalseAlarmWhileItsProgramIdles`, and `KafkaStampsTest.soIsOneUnderAnotherLimitThanTheDefault`.
`StampedLocksTest.aStoreThatFailsOverToOlderDataIsNoFalseAlarm` is expected to fail.
