# Two silent nodes could leave with the only copies

Suspected by a tester, a model, from the code, and then shown on five nodes in a test.

**How it showed.** A history was confirmed on two stores while its third was down. Those two were stopped, and `cluster leave` of one ended with 0, after which the docs let its disk go.
The same then held for the other.

**Cause.** For a silent leaver, `CopyHandover` waited only for what the nodes that answer have. That is all confirmed history only while no other node is silent.

**Fix.** While the leaver and another member are both silent, the leave needs proof that the rest have everything: every run has all its lists, and the nodes that answer have each listed history
that is not given up. Otherwise it is refused, and names the nodes, the run and the ways out.

**Cost.** Two dead nodes cannot be removed during an unfinished run, until all but one are started, if need be with empty directories. The refused node stays marked as leaving, so its groups still move to live stores.

**Tests.** `TwoSilentNodesTest`.

**A second way,** found by the tester of `observers`, a model. The lists do not bound what is confirmed if a process outlives the finish, if a host was abandoned, or for a history that was given up.
Both leaves then succeeded, and history was lost. Now the lists are proof only if no history or host of the run is lost, and some watch has a final conclusion, which shows that every history ended where it was listed.
So a run with such a loss, or with no watch, also keeps two silent nodes in until one is started or the run is deleted. One dead node can always be removed.
The tests are `theyStayThoughTheHostWasAbandoned` and `theyStayIfAProcessOutlivedTheFinish`. `theyCanLeave`, for a run with no watch, is expected to fail.

**Since replaced.** The ledger now [records what was confirmed](../recorded-lengths.md). The mechanism above is gone, and so are its stalls.
