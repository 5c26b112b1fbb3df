# A repeated `abandon` also gave up the process's new history

Found by the tester of `surfaces`, a model.

**How it showed.** `abandon` of a process was repeated with its `Idempotency-Key` after the process had started elsewhere. The new history was lost for good.

**Cause.** The node worked the losses out afresh, and committed each under a new id. `forget` also made its check before it came to the ledger.

**Fix.** The losses are one command under the request's id, and a repeat gets the first outcome before anything is worked out (`LocalDebugger.commitOnce`).
A first request had the same effect if the process had already restarted. Of several histories, it now spares those that still arrive or are stored to their end (`HistoryHealth`).

**Cost.** Abandoning a process with several histories takes 1.5 s. Before the verdicts are final, an ended history is not spared if it is trimmed, or beyond the 128 MiB that a request reads.

**Test.** `AbandoningTest`.
