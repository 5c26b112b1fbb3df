# Two silent nodes could leave with the only copies

Suspected by a tester, a model, from the code, and then shown on five nodes in a test.

**How it showed.** A history was confirmed on two stores while its third was down. Those two were stopped, and `cluster leave` of one ended with 0, after which the docs let its disk go.
The same then held for the other.

**Cause.** For a silent leaver, `CopyHandover` waited only for what the nodes that answer have. That is all confirmed history only while no other node is silent.

**Fix.** While the leaver and another member are both silent, the leave needs proof that the rest have everything: every run has all its lists, and the nodes that answer have each listed history
that is not given up. Otherwise it is refused, and names the nodes, the run and the ways out.

**Cost.** Two dead nodes cannot be removed during an unfinished run, until all but one are started, if need be with empty directories. The refused node stays marked as leaving, so its groups still move to live stores.

**Tests.** `TwoSilentNodesTest`.

**Still open,** as the tester of `observers`, a model, showed. The lists do not bound what is confirmed if a process outlives the finish, or if a host was abandoned. Both leaves then succeed, and history is lost.
No fix has been tried. Accepting the lists as proof only when every history has ended and nothing was abandoned should do. `theyStayThoughTheHostWasAbandoned` is expected to fail.
