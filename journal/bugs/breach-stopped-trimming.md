# One host that was 50 ms off stopped all trimming

Found by the tester of the clocks, a model.

**How it showed.** Under `leader@$a AND leader@$b WHILE ALIVE`, two leaders handed over by stamped messages for 40 s, during a breach. Of 52,465 bytes, 122 were trimmed.

**Cause.** A receive can prove that a process was alive, so no cut passed the moment at which any party was last seen. In a breach, that moment is known only to be after the breach's start.

**Fix.** In a breach, a history is also spared up to just before what every living party has heard of. The receives that tell of that are kept, and prove more than any earlier one.

**Cost.** In a breach, each survey makes one more search for each party. A match that only the stamps of a process that was given up could prove is a gap. A party that sends nothing still holds trimming back until the breach ends.

**Test.** `TrimmingInABreachTest`.
