# Once trimmed, a change after a close hid the matches of other processes

Found by a model that read the code of bases. It was shown on the checker, not on separate processes.

**How it showed.** A process changed a flag after it had closed its probe, and then restarted. When that was trimmed, a match of two other processes was passed over. With no retention it was reported.

**Cause.** That change leaves a gap which stands for no receive. The index knew so, but `ConsistentCut` took it for records that might have carried an end to a start.

**Fix.** The cut passes over such a gap, as the index does.

**Cost.** None.

**Test.** `AfterABaseTest.trimmedChangesAfterACloseHideNoMatch`.
