# Failures at the peak

## The questions

Each racer now leads half of the shards, and lets the other half sit out a burst. Does that shorten the fleet's delay on nodes of 4 cores, with TLS and a real round trip?
And what does it cost when a racer fails with that half behind? Are the answers right when nodes are killed, paused and wiped, lose power, lose a zone, or slow down, and when hosts are cut off?

One machine has no power to lose, and cannot give six nodes and 300 shippers cores of their own. The smallest cluster that answers both has six machines of 4 cores for the nodes, and four of 8 for the service.

A run now [forgets ended processes](forgetting-processes.md). Does a live run get past 131,072 of them, with right answers and a flat heap? At 300 new ones a second that takes three nodes of 4 cores and three machines for the service, for ten minutes.

A stall of all nodes for 6 s left the fleet far behind. Is that new, and does it help if reading waits for shards however far behind they are? That takes four such clusters, side by side.
