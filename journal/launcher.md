# The launcher

## Problem

`./cutwatch` must build what is missing, start quickly, and never let a dying JVM's status 1 pass for
"detected". Fault tests must also be able to kill, pause and measure a node by its process id.

## Exit statuses

A script that translates the status has to stay the JVM's parent, and then SIGKILL and SIGSTOP reach
only the script. So there are two ways to start. Commands that give verdicts run under the script: the
program adds 100 to its status, and anything else becomes 4. `node` and `ship` replace the script,
after a `java --dry-run` has shown that the JVM can start. A JVM whose script was killed notices that
it has a new parent, and exits.

## When to build

By a checksum of the sources, since a copy or a change of branch upsets modification times, and a
deleted file leaves none. Each build gets its own directory, so that a rebuild never changes the jars
under a running node. A fresh clone built in 27 s with a warm Maven cache.

## JVM flags for `check`

Traces from `measuring/benchmarks/make-trace.py`, with `measuring/benchmarks/check-watches.yaml`, at commit 411c0be. Two
cores (`taskset`) of a 32-core AMD EPYC whose load average was 50 to 220, so the wall times are high
and noisy. Variants ran alternately, five times for the tiny trace and three for the others. Each cell
is the median wall time (the worst), then the median CPU time, in seconds.

| variant | 6 processes, 100 messages | 600, 150,000 | the same, `vector` | 600, 1,500,000 |
| --- | --- | --- | --- | --- |
| **chosen**: class archive, less inlining | 1.15 (1.18), 1.4 | 3.2 (3.4), 4.2 | 11.9 (11.9), 13.8 | 13.1 (15.7), 15.4 |
| no class sharing at all | 1.73 (1.91), 2.3 | 3.8 (3.9), 5.2 | | |
| the JVM's usual inlining | 1.02 (1.26), 1.3 | 3.2 (3.6), 5.4 | | 13.3 (14.5), 18.5 |
| the first compiler only | 0.95 (1.02), 1.0 | 2.8 (2.9), 2.8 | 15.6 (16.0), 15.1 | 18.2 (20.9), 18.5 |

The first compiler alone wins on small traces and loses on long jobs, and a small trace can be a long
job: 1,415 lines gave a million detections. So only commands that are always short use it. Less
inlining saved a sixth to a fifth of the CPU on the larger traces, and no clear wall time.

## Wrong guesses

- The first class archive did nothing: 0 of 3,353 classes came from it. Half of a large machine's
  memory is a heap too big for compressed pointers, and the JVM then drops the archive silently.
- Mapping the archive at a fixed address made no difference that showed through the noise.
- Jackson's check for repeated fields looked costly. A bit mask in its place saved 4% of the CPU on the
  largest trace, which was not worth the code.
- `cluster up` took an answer on a node's port as proof that the node was ready. With another cluster
  on those ports it reported success. It now checks first that the ports are free.
