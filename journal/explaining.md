# Explaining without a scan

**Problem.** Showing one detection must not read a whole run, and remembering near misses must not slow
the checker.

**Where the answer comes from.** Storing an excerpt with each detection would charge a flood of a
million detections for the few that anybody opens. Reading the store afresh, as `verify` does, has no
index to say where a position is. So the question goes to a checker, which has one. Neither of the
others was built. A detection took a median of 23 ms on a run of 7 messages and 19 ms on one of 45M,
where a bare report took 9 and 12 ms.

**A second search.** A cone says only whether one point precedes another, and keeping its parents
would cost every question on the hot path. `ChainSearch` goes breadth first, keeps them, and can stop
after any history. A summary has no receive times, so each hop is then found by bisection.

**Near misses.** The matchers keep only where one was: two words for each dropped interval without
variables, five for each missed holder with them. Which pair is a near miss is decided when somebody asks.

**What went wrong.**

- Pairing each of the latest ends with the next two starts found nothing for `ALL` over 60 or 600
  processes, since neighbours in Lamport time mostly overlap. It now goes back in growing strides, and
  also tries the latest start.
- The cut was drawn through the join of the clocks. The property test found that a join of upper
  bounds can lie past an interval's end. With a bound, it now starts from the intervals' starts.
- A checker that stopped while its conclusion was being committed dropped its last checkpoint. Three
  small watches then had no near miss on a cluster, though they had on an embedded node. It now waits
  for that commit, and a node that lacks a watch checks it when asked.
- The first diagram put the lanes in name order at one height, and a cut of 600 ran off the screen.

**The words exist once.** The page gets the command's sentences as an outline, and draws only the pictures.

**ShiViz.** Its own parser and graph builder, with its check of every clock turned on, accepted all 110
exports that were tried, one with `vector` stamps and some of a cut of 600.

**A takeover from the dead** was no near miss, since only intervals with an ending event were paired, and a killed holder has none. An interval that is known to be open at the end of its history now pairs with a start that the wall clock keeps from it.
"Known" matters: changes are taken in Lamport order, so a holder that looks dead with its flag up may have a fall that is yet to be taken.

**A removed watch's detection** showed an ended interval as open, because finding the end takes the condition. The interval's first event names only one of a part's flags, so that is no substitute. A row in the ledger's table would keep every condition,
but a removal would then need room on disk. The run's record keeps the latest few instead, and past those the explanation says that an open interval may have ended.
