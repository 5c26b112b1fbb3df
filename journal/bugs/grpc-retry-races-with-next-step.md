# A step that was sent just as gRPC retried lost its stamp

Found by the tester of the adapters' newest fixes, a model.

**How it showed.** A client kept sending while its upload was retried. About one retry in 1,000 on a busy core made the run `incomplete`.

**Cause.** A step had seen that nothing held it up. Then the new attempt, on another thread, listed the stamps so far in its headers and held later steps for its server's answer. The step was in neither group, and went bare.

**Fix.** A step joins the list first, and then looks again for a hold. The attempt does the two in the other order, so one always sees the other.

**Cost.** None.

**Test.** `RetryRaceTest`.

**Since.** [The notices are gone](../grpc-without-notices.md), and with them this cause.
