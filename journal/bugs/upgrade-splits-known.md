# After an upgrade, a run passed on one node and failed on the others

Found by the tester of the operator's tools, a model.

**How it showed.** Release 0.4.0 had counted a run's one detection as `known`. One node had its snapshot from after that entry, and two from before. After the upgrade, `report` exited with 0 on the first and 1 on the others, for good.

**Cause.** Entries of 0.4.0 do not say what is known, and the replay used the mended rule. Two more rules had changed under old entries: a conclusion from before a re-arming was dropped, and a detection after `never-held` added a gap.

**Fix.** `EarlierKnown` replays by the old rule. The other two apply only to entries of version 8. Every other change of the state machine since 0.4.0 was read for the same mistake.

**Left.** A replayed roll call sets a time that a snapshot of 0.4.0 lacks. Either value is a sound bound, and it matters only to hosts with no history.

**Cost.** A detection that 0.4.0 recorded is counted as 0.4.0 counted it, though the report marks it by today's rule.

**Test.** `EntryOutcomesTest`, three of whose tests failed without the fix.
