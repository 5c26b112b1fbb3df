# A long `known` list cost 4 ms for each other detection

Found by the tester of the ledger's fixes, a model, on real programs. No release has it.

**How it showed.** With 1,000 entries, 20,000 detections took 79 s, against 6 s in 0.4.0.

**Cause.** The mended `known` began a search for each entry, even one whose key ruled it out.

**Fix.** An entry is first held against the values that each variable can take. It costs nothing.

**Test.** `LongKnownListTest`.
