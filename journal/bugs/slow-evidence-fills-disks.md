# Slow evidence stopped bases and trims, and filled the disks

Found when the whole fleet first ran for more than three minutes on separate machines, with `--retain 60` and a node's fault every three minutes.

**How it showed.** Disks of 8 GiB were full after 14 minutes. The first trim came after 270 s, where 130 were due. From the fifth minute, `status` said that detections could not be explained, since a checker
"has yet to read that part of the run", though that checker was level. The ledger had bases of 189, 297 and 624 MB, and each racer's files took over 4 GB.

**Causes.** They were read from the code and from those logs. At 0.15 of the size on one machine, evidence is quick, and the checkers' files were flat at 105 to 110 MB.

| cause | fix |
| --- | --- |
| A call for explanations withdrew its question after 6 s, and the next began it from nothing. One explanation may take 60 slices, and a busy racer gives it one for each step | A call waits 20 s for its first answer |
| A pass of the verifier held the lock under which bases are made. Checkers free a key only at a base, and a late base has the counts of all that time | Bases and evidence each have a lock |
| A pass reads from the oldest base, so a late trim took longer, and the next was later still | A large run's try has as long as the retention, and a pass stops at that deadline. All tries end a retention and a minute after the trim was due |
| The two minutes after which a filling disk overrules evidence began again when the node restarted | They also count from that deadline, which outlives a restart |

**The first fix failed.** Its deadline spared each watch's first detection. But about 840 of the fleet's watches detect something, and on the same machines its trim was stuck for over ten minutes.
The stacks showed each explanation reading old blocks from other nodes, one round trip at a time, on a racer's own thread. That is still so, within the deadline.

**Wrong guess.** That counts of keys were not being forgotten. With timely bases, the smaller run's ledger stayed between 29 and 62 MB.

**Cost.** A deadline was [rejected before](../evidence-in-batches.md#options), since it would drop the evidence of rare detections. Each watch's first now goes first, but may get none. A cluster that cannot make one pass in a retention
keeps no evidence at all. A node may make a base and verify at once, which takes the heap of both.

**Tests.** `EvidenceTakerTest.aLargeRunWhoseTrimIsLongOverdueGoesOnWithoutEvidence` and `aPassOverALargeRunStopsAtItsDeadlineAndKeepsNoEvidence`, and `QuestionSeriesTest` for the wait's parts. No test has an explanation that takes over 6 s, or a base during a pass.
