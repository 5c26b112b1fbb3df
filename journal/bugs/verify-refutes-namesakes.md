# `verify` refuted a true detection on two processes of one name

Found by the tester of `watches`, a model.

**How it showed.** `leader@$a AND leader@$b AND $a != $b` matched `db` and its successor on another host. `verify` said that the variables were bound alike, and exited with 4.

**Cause.** It compared the names. Two process variables always bind different processes, which may share a name.

**Fix.** It compares names only if one of the variables is a key, as the checker does. That the two get different entries of the cut was already checked.

**Cost.** None.

**Test.** `VerifierTest.twoProcessesThatShareANameAreNotBoundAlike`.
