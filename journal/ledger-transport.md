# The ledger's transport

**Problem.** At a dozen detections a second, Ratis and gRPC took 0.18 cores over three nodes on a quiet
machine, of the 2 that the whole debugger may use. A profile was flat: about 1,400 wake-ups a second, each
running cold code. Half of the time was on gRPC's own threads.

All figures are from a 32-core machine that other work kept busy (load average 40 to 300). That inflates
CPU time too, so compare only within a row.

## Options

| option | result |
| --- | --- |
| fewer heartbeats | not tried: the election timeout would have to grow with them, and failover with it |
| Ratis's Netty transport | not tried: it keeps the event loops, and goes with the default appender below |
| blocking sockets and Ratis's default appender | ruled out from its source. It sends no heartbeat during a call, so one slow sync would depose a leader, and it tells a follower of a commit only with the next heartbeat |
| **blocking sockets and an appender of our own** | chosen |

`soak --scale 0.05 --seconds 100 --pairs 0`, old and new side by side, the ledger's threads over three nodes
late in the run. Then `LedgerMeasurement latency`, in turn.

| | gRPC | sockets |
| --- | --- | --- |
| cores | 0.273, 0.338, 0.337 | 0.161, 0.171, 0.168 |
| p50, leader to leader, ms | 8.9, 4.4, 5.4 | 7.3, 5.1, 4.3 |
| p50, follower to other follower, ms | 29.9, 10.1, 8.6 | 6.6, 7.1, 5.2 |
| p50, observer to observer, ms | 37.8, 15.7, 9.0 | 10.5, 7.0, 6.6 |
| first commit after the leader is paused: p50; worst | 0.4 s; 0.58 s in 72 trials, and 0.96 s in 45 others | 0.35 s; 0.99 s in 186 trials |
| the same after it is killed: p50; worst, in 45 trials | 0.46 to 0.59 s; 6.9 s, once | 0.40 to 0.50 s; 0.84 s |

The price is about 900 lines of our own, and a thread for each connection. In return, three workarounds went:
resetting gRPC's back-off, handing the port between two servers, and an interceptor. A follower now takes one
batch at a time under a lock, which also covers a batch that is sent again while the first is being synced.

## Wrong guesses

- **The tests and 21 scenarios of the audit passed, and failover was still broken.** Timing it showed 4 s in one
  trial of ten. A paused leader woke, and began to step down under the server's lock, waiting up to 5 s for its
  appenders. An appender had just heard of the later term, and waited for that lock. With gRPC the reply came on
  another thread. It does again. `PromptAppenderTest.aRefusedAppenderDoesNotWaitForTheServersLock` holds this.
- **`ExitUtils.disableSystemExit()` looked harmless.** Loading that class replaces the JVM's handler of uncaught
  exceptions with one that only logs, to a logger that is off. Any thread of a node could die unseen. It came to
  light when a measurement ended with status 1 and no output.
- **Short soaks seemed to pay 0.7 cores for the compilers.** A soak plants 1,200 overlaps however short it is, so
  it also commits more often: the ledger took 0.27 cores at 26 detections a second, against 0.16 at 12. In that run
  (scale 0.2), the compilers took 0.21 cores in the load's first 10 s, 0.08 in the next and 0.03 after that.

## Compiler flags

One run each, side by side, of `soak --scale 0.2 --seconds 45`. Cores over three nodes.

| flags | compilers, first 10 s of load | ledger, late | all of the nodes, late |
| --- | --- | --- | --- |
| **kept**: as they were | 0.21 | 0.27 | 0.87 |
| the first compiler only | 0.07 | 0.22 | 0.78 |
| profiling back on | 0.35 | 0.32 | 0.96 |
| two compiler threads, less inlining in the first | 0.23 | 0.30 | 0.90 |

The first compiler alone wins at this light load, but it is slower on long jobs ([launcher](launcher.md)), and
catching up is one. Archiving the node's classes was not tried: it would shorten only the start.

## A freeze that was not the ledger's

In a flood of detections on an overloaded machine, commits once seemed frozen for 68 s, and `cluster down` once found two nodes of three, with
nothing in the logs. The new transport was the suspect.

- At `c487931`, on one or two starved cores, the flooding watch froze in three floods of five. The two that `status` was asked about had been spread
  by the cluster itself, and the two floods that went on had not. Lanes start from the first byte, and found a flood's detections about an eighth as fast. In two of
  the three the quiet watch came back within 15 s, so the ledger was committing. Three nodes no longer spread a run by themselves, nor does a flood count as a cause.
- Four floods on later commits, starved, with nodes paused at random or with a heap of 110 MB, had no freeze and lost no node.
- `timeout` signals its whole process group, nodes included, and a node said nothing of a signal. That gives a short count and empty logs. So did a heap
  that stayed full, since putting the message together failed too. Which of them it was that time is not known. Both now leave a line.
