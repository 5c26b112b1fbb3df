# How the answers are tested

## Problem

A missed match and a true "never held" look the same from outside. The checker's shortcuts (blocks,
summaries, barriers, checkpoints) need a second opinion that cannot share their mistakes.

## Choice

- `oracle` depends on the JDK alone and was written from the specification of [watches](../docs/watches.md). It has two searches: every
  consistent cut, with no clocks, and elimination by full vector clocks. They agreed on 30,000 tiny
  scenarios. They do share the code that finds intervals and instances; explicit test cases cover it.
- `properties` plays seeded scenarios through real probes into the checker, under a host that feeds
  bytes in any order, withholds room, and crashes with torn pages. Each detection is judged as it
  appears. A failure is shrunk and printed as a trace. `-Dseed=N` replays one; `-Dscale=N` runs more.
- Gaps and damage shift positions and interval numbers. Those tests give each step its own wall
  time, and trace a reported start back to the true execution by it.
- `verify` is a third implementation, and must accept the checker's detections.

## What went wrong

- **Matches came too early to test much.** With each flag acting as a lock that rarely slips, 360
  watches on medium scenarios had only 46 matches past a tenth interval. A phase in which all flags
  share one lock raised that to 88, and one hot key to 96. Long scenarios reach interval 1,243.
- **The oracle was wrong once.** For a watch that applies from some time, it let an interval last
  until the restart that ends it. A dead process's interval must stop counting when the process was
  last seen alive, as the checker had it. That was the only difference of meaning between the two.
- **The tests found no bug in the checker**, which is reason to doubt tests. Coverage showed that
  they never reached a backlog, a lost host or a note, so those were added. Then 14 bugs were
  planted, one at a time. The default seeds caught 11, and one more hung the checker. Two survived:
  a flag dropped on restore, and a sighting trusted before its bytes were read. With more frequent
  restores and `-Dscale=8`, seeds 313 and 1392 caught them. So run at that scale after a change to
  the checker.

## The verifier's clocks

With `direct` stamps, a clock takes a pass over the whole causal past. One pass for each process of
a 600-wide cut would be 600 passes. A backward sweep for all at once needs an index, which is the
checker's machinery that the verifier should not resemble; it was not built. The verifier recomputes
eight clocks and the join of all, says so, and the join alone proves the match.
