# A flag that falls between `send` and the commit is a false alarm

Found by the tester of `adapters`, a model.

**How it showed.** A `read_committed` consumer was reported with a producer that let go before it committed, with no sign of why.

**Cause.** No interceptor sees a commit.

**Fix.** A record of a transaction has a header that says so. A process that reads one with `read_committed` records a gap before it next sets a flag or sends. So the false alarm is gone, but **the commit still has no stamp**.

**Cost.** A correct transactional program is `incomplete`, and a real overlap that follows such a record can be missed under the gap. A producer that does nothing between its last `send` and the commit can say so, with `cutwatch.send.covers.commit`, and then gets its verdicts as before. The first fix only counted the commit, which kept those verdicts and the false alarm.

**Not taken.** A wrapper for the producer would not reach programs that follow the manual. Kafka's metrics show a commit, but only once consumers can see it, so each would have to wait for a stamp in a store, for each transaction.

**Why the consumer cannot know.** A record is serialised in `send`, and a commit adds only the broker's marker. So the consumer gets the same bytes whether or not a flag fell before the commit. Only the producer could know, and a gap in its history does not stop the match, since its interval was still open when it sent.

**Test.** `KafkaStampsTest.whatFollowsACommitIsAGap`, `aCommitThatNobodyReliesOnLeavesNoGap` and `aCommitThatNothingFollowsLeavesNoGap`. `aCommitIsStamped` is expected to fail.

**Since then.** The commit is a doubt, recorded in `poll`. A correct program has its verdict back, an overlap in real time is reported, and only a match that depends on the commit is a gap. See `KafkaStampsTest.aMatchThatDependsOnACommitIsAGap` and the two tests after it.
