# A rolling drain stopped detection for 19 s

Found by the tester of outside systems, a model, on real nodes.

**How it showed.** Two pods got new addresses in turn. The first was ready, but its peers could not reach it when the second stopped.

**Cause.** The JVM keeps a name's address for 30 s, and a failed look-up for 10 s.

**Fix.** Nodes, shippers and commands keep both for 1 s.

**Cost.** More look-ups. A cache in the cluster's own DNS still adds its time, and `/ready` still does not say whether every peer can reach the node.

**Test.** `HostNamesTest.aNameThatHasMovedIsSoonLookedUpAgain`.
