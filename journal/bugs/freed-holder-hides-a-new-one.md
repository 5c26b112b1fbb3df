# With a retention, a holder that had been freed hid a new one

Found by `LatecomersTest`, once its checkers drew small limits. The code of 0.5.0 has it too.

**How it showed.** A detection was not the earliest match, in one seed of about 6,000. The earlier match was never proposed, so with no later one it would have been missed.

**Cause.** A track remembers the holders of a key with which it is settled, and visits none if those are as many as the key has. After a base, the collector freed a settled holder,
and another process took the key. The two counts were equal again, though the new holder was not settled.

**Fix.** At first, what was settled was forgotten whenever the collector had worked. Now equal counts only prompt a look at each holder, and its result is kept until the key gets another.

**Test.** `LatecomersTest.aHolderThatWasFreedHidesNoNewOne`. Both of its seeds failed.
