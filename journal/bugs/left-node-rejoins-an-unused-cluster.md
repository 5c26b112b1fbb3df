# A node that had left rejoined a cluster with no runs

Suspected by a model that read the code, and shown by a developer, a model, on the real programs.

**How it showed.** After `cluster leave`, `cluster down` and `cluster up`, the node was a member again, and nothing said so.

**Cause.** A founder may be restarted before it has got in, so any node could enter a cluster that had never had a run.

**Fix.** Only a node whose store has never been a part of the cluster may. It costs nothing.

**Test.** `ClusterIT.aNodeThatHasLeftStaysOutOfTheNextUp`.
