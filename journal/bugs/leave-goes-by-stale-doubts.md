# A silent node left though the second copy was found damaged meanwhile

Found by the tester of the newest cluster fixes, a model.

**How it showed.** The leave's own copying read a block with a flipped bit, some seconds into the command. It ended with 0, and 0.2 MB of 2.54 were left.

**Cause.** Each store was asked once, at the start, whether it might have lost bytes. Its lengths were read later, and ended at the new hole.

**Fix.** The stores are asked again after each run's lengths. Damage that is found later still leaves the heirs short of those lengths.

**Cost.** One more call to each node for each run.

**Test.** `CopyHandoverTest`.

**Since replaced.** The ledger now [records what was confirmed](../recorded-lengths.md). The mechanism above is gone, with its tests.
