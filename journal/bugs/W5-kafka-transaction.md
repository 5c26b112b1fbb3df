# A flag that falls between `send` and the commit is a false alarm

Found by the tester of `adapters`, a model.

**How it showed.** A `read_committed` consumer was reported with a producer that let go before it committed, with no sign of why.

**Cause.** No interceptor sees a commit.

**Fix.** **Still open.** A record of a transaction now has a header that says so, and a `read_committed` consumer counts it, so the detection shows a missing stamp.

**Not taken.** A gap for each such record would make every correct transactional program incomplete. A wrapper for the producer would not reach programs that follow the manual, and needs a store that each consumer reads for each transaction.

**Why the consumer cannot know.** A record is serialised in `send`, and a commit adds only the broker's marker. So the consumer gets the same bytes whether or not a flag fell before the commit. Only the producer could know, and a gap in its history does not stop the match, since its interval was still open when it sent.

**Test.** `KafkaStampsTest.aCommitThatAConsumerWaitedForIsCounted`. `aCommitIsStamped` is expected to fail.
