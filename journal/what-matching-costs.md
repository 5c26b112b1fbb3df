# What matching costs

**Problem.** Shards took three quarters of the checker's time in the fleet: 737 of 1,004 ns a message. Both racers together may take 860.

## Where it went

One replay of the fleet as `hosts-300`, with a node's JVM flags and memory, on a busy machine. Figures are ns of the checker's thread for each message, from sampled stacks.

| part | ns |
| --- | --- |
| keyed watches: searches for hand-overs | 96 |
| keyed watches: loading keys ahead, and updating them | 205 |
| semaphores and barriers: linking chains | 70 |
| deciding and proving 1,426 matches | 93 |
| taking changes from the pages, and sorting them | 46 |
| watches without variables | 160 |
| scouts, and the rest of each turn | 67 |
| **shards** | **737** |
