# A node that had left joined again when its pod restarted

Found by the tester of outside assumptions, a model.

**How it showed.** `cluster leave` exited with 0, and the node exited. Kubernetes restarted it with `--join`, so it was a
member again, and a dead one once the replicas were lowered.

**Cause.** Any node with `--join` was added. A node that restarted during its leave called that off in the same way, and
so could join just after the leave had ended.

**Fix.** The ledger keeps the names of the nodes that have left. A node of such a name is refused if its store has been
part of the cluster. That covers a node that was down during its leave, and does not affect one that a restore has
forgotten. Calling off a leave is a command of its own, which adds no member.

**Cost.** A node that has left can return only with an empty directory. A leave from before the upgrade is not known.

**Tests.** `OperatorSurprisesTest.aNodeThatHasLeftStaysOutWhenItsPodRestarts`.
