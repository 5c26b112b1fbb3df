# `notify` delivered nothing once its nodes were replaced

Found by the tester of the operator's tools, a model, on real programs.

**How it showed.** After its only node had left, `notify` lived on and logged that no node could answer.

**Cause.** Only a stream of detections learned of new members, and `notify` polls.

**Fix.** Every request already asks a node whether it is ready, and that answer names the members. The client now learns from it, at no further cost.

**Test.** `ClusterClientTest.soDoesAClientThatPolls`.
