# `explain` failed on a near miss of a process with no event

Found by the seeded tests of explanations, once the rules for outages had changed.

**How it showed.** Explaining a watch with `NOT` and `FOR` threw an `IndexOutOfBoundsException`. One process had only received a stamp, and then ended.

**Cause.** `LastMiss` read the event at which the newcomer's interval began. An outage can begin with none.

**Fix.** With no such event it takes the term with `NOT`, as it does after a restart. It costs nothing.

**Test.** `ExplanationTest.withOutages`, seed 15000000000000.
