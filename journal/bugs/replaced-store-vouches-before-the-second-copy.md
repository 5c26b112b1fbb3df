# A replaced store vouched while what it had lost still had one copy

Suspected from the code by a fixer, a model, and then shown on real nodes by another, who also found the second way. A tester of the stores, a model too, found it with a full disk in place of the slow link.

**How it showed.** History of an unfinished run was confirmed on A and B while C was down. B's store was replaced, A's link was slow, and A died once B vouched. `cluster leave` of A ended with 0, and the history was gone. It took one more step:

- a node joined and took the history's group from B,
- A restarted, with the history at the end of its log, where nothing says that it was confirmed, or
- A restarted, and could not read its log for a while.

**Cause.** `Refill` ended the doubt once B missed none of the bytes that were offered to it. A store is offered only its present groups, and only bytes that are known to be confirmed.

**Fix.** A store in doubt that misses nothing now asks every node for its `Stock`. It vouches once it, or two other stores, have filled each group, and no other store has pages from before its restart that are not confirmed again, or a file that it cannot read.

**Cost.** Only a store in doubt asks, twice a second. Its doubt now also lasts while a node's HTTP port is silent, while two of a group's three stores are behind, while another store cannot read a file, or while a restarted node's full disk keeps it from confirming its last pages.
A doubt holds up only a leave or an abandoned history's verdict beside a silent node.

**Tests.** `EarlyVouchingTest` and `StockTest`.

**Since replaced.** The ledger now [records what was confirmed](../recorded-lengths.md). The mechanism above is gone, with its tests.
