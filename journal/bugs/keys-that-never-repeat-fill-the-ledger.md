# A retention does not bound the disk if keys never repeat

Open. Seen in measurements: 21 million keys left 1.0 GiB in the ledger.

**Cause.** A base keeps a count for each key that a process has ever held, so that the numbers of intervals go on.

**Why it stays.** No base of a bounded size can keep those numbers exact. Take two executions that differ only in whether a process once held the key `k` in trimmed history, and in which it now
clashes over `k`. The detection must name interval 2 in one, and 1 in the other. So the base must tell every set of keys from every other, which takes some bits for each key.

| option | why not |
| --- | --- |
| Forget the counts of old keys, and mark numbers as bounds | A base cannot know which keys it has forgotten, so the first interval of every new key would be marked too. Exact numbers are a promise |
| Store runs of consecutive keys as ranges | It would pass the test, whose keys count up, and do nothing for ids that are random |

A silent process, and groups that never talk, hold back intervals that can still match. Dropping those would miss matches.

**Test.** `BaseGrowthTest`, expected to fail.
