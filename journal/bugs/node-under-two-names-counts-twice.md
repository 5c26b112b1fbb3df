# A node that two names reached counted as two

A lead of a tester of the cluster, a model.

**How it showed.** Two of five nodes were killed. One joined again with an empty directory, as `localhost:7400` where it had been `127.0.0.1:7400`. `status` showed both names as up, and the other dead node was let leave, though it could have had the last copy of some history.

**Cause.** Stores and shippers check who answers, and votes go by ids. But a node answered its peers' HTTP questions under any name, so the empty store vouched for the old name's copies.
By reading, a twin: a voter whose files are a copy waits for every voter's disk, and counted answers. A voter that `--peers` spelt another way answered twice, and stood in for a lost disk.

**Fix.** A caller sends the name that it means, and a node refuses `/peer/` requests for any other. The old name is then a silent member, which `cluster leave` removes. `Host` would not do, since it loses its case. The returning voter counts ids.

**Cost.** One short header in each request.

**Tests.** `RenamedNodeTest`, `VoteAdmissionTest.aVoterThatAnswersTwiceDoesNotStandInForALostDisk`.
