# A node whose name resolved late stayed down

Found by the tester of outside systems, a model, on real nodes.

**How it showed.** A node started before its own name resolved, as in a boot. It exited with 2, after which the unit does not restart it.

**Cause.** Every failure to listen counted as bad input.

**Fix.** A name that does not resolve, or an address that the machine does not have yet, gives status 4.

**Cost.** The unit now keeps restarting a node whose name is misspelt.

**Test.** `HostNamesTest.aNameThatDoesNotResolveYetIsNoBadInput`.
