# A checker that had not heard of a jump committed a false alarm

Found by the tester of the clocks, a model.

**How it showed.** A flag that was up for 1.5 s, while the clock was set forward by 30 s, was detected under `FOR 20s`.

**Cause.** A checker gets history from the stores, and the clocks from its node's copy of the ledger, which may lag. Only conclusions named the facts that they rested on.

**Fix.** Detections name them too, and the ledger records none that predate a host's news of its clock. The outbox keeps such detections. Once the checker has the news, it sends those of plain watches again. If one is of a watch that goes by the clocks, the checker goes back to its last snapshot.

**Not chosen.** A barrier before each detection costs a round trip every time. Merely dropping the detection is unsafe, since a snapshot or a base that is being made may count on it.

It has since been [made safe](drifting-clocks-hold-detections-back.md) where neither does.

**Cost.** A few bytes in each log entry, and a restart of the checker if such a detection is on its way when the clocks change.

**Test.** `RunCheckerTest.whatWasFoundBeforeTheNewsOfAJumpIsRecordedOnlyIfItStillHolds`.
