# `cluster up` failed once a node had left

Suspected by a reader of the code, a model, and shown on the real programs.

**How it showed.** After `cluster leave` and `cluster down`, every `cluster up` of that directory ended with 4, though the other nodes ran.

**Cause.** It starts every node of the directory, and took the exit of the one that was no member for a failure.

**Fix.** It says that the node has left, and goes on without it. It costs nothing.

The first fix read the whole log. A tester of it, a model, showed that a node which had left, joined again and later crashed while starting passed for one that had left,
with the advice to delete its data. Only what the present process wrote counts now.

**Tests.** `ClusterIT.aNodeThatHasLeftStaysOutOfTheNextUp` and `LocalNodeTest`.
