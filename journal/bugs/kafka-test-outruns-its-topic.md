# A Kafka test waited for a stamp that the broker had refused

Found by a run of all tests on crowded cores.

**How it showed.** `aProcessOwnsAPartitionWhileAnyOfItsConsumersDoes` timed out once. The log had an `UnknownTopicOrPartitionException` for its stamp.

**Cause.** The test calls the listener itself, just after it has made the topic. The controller confirms a topic before the broker knows it. A real consumer is given no partition that early.

**Fix.** The fixture waits until the broker lists the topic. The race was not made to happen again.
