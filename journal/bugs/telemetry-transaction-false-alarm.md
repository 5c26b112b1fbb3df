# A message that was published in a transaction gave a false alarm

Found by the tester of the connectors, a model.

**How it showed.** A producer sent a record, lowered its flag and committed. The consumer's flag was detected with it.

**Cause.** A propagator stamps at the send, and is not told of a commit. Nothing shows it whether there is a transaction, of Kafka, JMS or an outbox.

**Fix.** Unless the sender has chosen `STAMPED`, each stamp ends in `~`, so its receiver doubts. That also ends the admitted false alarm for a request's body and its closed connection.

**Cost.** A receiver's overlaps that only could have happened are gaps, also in a one-way flow. Stamps still order intervals, and overlaps in real time are still detected.

**Test.** `StampPropagatorTest.anOrderThatMayRestOnACommitIsAGap`.
