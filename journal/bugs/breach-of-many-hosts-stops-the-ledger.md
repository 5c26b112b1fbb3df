# A breach among 300 hosts stopped the ledger

**How it showed.** Two of eight runs of [the fleet](../where-the-time-goes.md#with-leading-halves) lost their majority for minutes, with no fault. Their clocks had been set six minutes before, and the tolerance was the default.
Moving one machine's clock by 0.6 ms a second for 30 s stopped another such run: each node's ledger thread took 54 to 95% of a core, and no detection came. The first two runs had no stacks, so that they had this cause is inferred.

**Cause.** When clocks differ, every host reports a breach. For each report the ledger asked, for each lasting breach, whether that clock was alone, and listed all hosts to answer. That is 90,000 looks a report, under the ledger's lock.

**Fix.** The question ends at the first other host. No stored state or count of changes differs.

**Test.** `RunClocksTest` counted 10,000 looks for 100 hosts before it.

**What is left.** In one run with the fix, the ledger kept up. But news of the clocks has the timed watches checked again, and can restart a checker, so the racers fell up to two minutes behind.
That run had no false alarm, but one plant never came and two verdicts differed. [A later page](drifting-clocks-hold-detections-back.md) has the causes.
