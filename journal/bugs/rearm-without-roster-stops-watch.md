# Re-arming in a run with no roster stopped the watch, or the finish

Found by the tester of re-arming, a model. [The charge for ended armings](rearming-kills-node.md) had caused it.

**How it showed.** With 1 GiB, 600 processes and no roster, 20 watches were re-armed 250 times each, and every request was accepted. `finish --roster` was then refused,
for 2,444,000 terms with globs and 395,000 with variables, and the run could not end. A watch whose armings did not fit was no longer checked at all.

**Cause.** An arming's size depends on the processes, which are unknown when it is admitted. And a watch was admitted with all its armings or not at all.

**Fix.** A watch is admitted alone. Its ended armings borrow what no watch needs, and `ArmingTurns` takes those that do not fit through the checker in turns, each from the start.
They cannot simply be dropped, since history of their time may come at any moment. So no re-arming and no finish is refused for terms.
An arming that goes out keeps its place in the outbox, since a snapshot may count on its findings. So does a watch that has to wait, whose findings used to be dropped.

**Cost.** With more ended armings than half of the free terms, a late match of one waits for its turn, and each round reads the history again.
In the case above, on an overloaded machine, the verdicts took 14 s with variables and 76 s with globs.

**Still open.** A base is made with all armings at once. So a run with a retention still refuses a re-arming that does not fit. If it has no roster to size that by,
the re-arming is accepted and all is checked, but trimming stops while its armings do not fit, and `status` says so.

No small fix is sound. A base needs each arming's `Needs`: the history that it can spare, and the processes that it has vouched for. One that is out of the checker has none.
Leaving it out would trim history that it may yet match, with no gap. Taking its `Needs` as it goes out means a survey in every turn, kept for a whole round and dropped at each new base or arming.
That would be a second way to survey, beside the one that the property tests hold to the oracle. It was not built.

**Tests.** `ArmingTurnsTest`, where `underARetentionTrimmingGoesOn` is expected to fail, and `ExpansionLimitTest.withoutARetentionEndedArmingsRefuseNeitherARearmingNorALateRoster`.
