# A backlog of ended processes used up a shipper's file handles at the finish

Found by the tester of `clients`, a model.

**How it showed.** 4,500 short jobs ran while the shipper was away, and the run finished before it returned. With 4,096 handles it never listed them.

**Cause.** A shipper opens ended spools 2,000 at a time, but not when it took stock at a finish or a stop. And it archived nothing of a finished run, so none was closed.

**Fix.** The limit always holds. While spools remain unopened, `RunShipping` lists and archives in batches as in a live run, and only then gives its complete list or retires.

**Cost.** With such a backlog, the list waits for the stores to confirm it.

**Test.** `BacklogTest`.
