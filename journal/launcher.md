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

## Naming the commit

A commit that is compiled in goes stale, since one build serves every commit with the same sources. Adding the
commit to the checksum would rebuild after each change to a page. So it is a file, `lib/commit`, which the
build writes and the launcher refreshes, both by one script. A Maven plugin could have served only the build.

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

## Commands on the previous engine

On a virtual machine of 32 cores unless it says otherwise; "shared" means that it was busy with other work.

Wall time in seconds at `00a534b`, with the previous engine, start-up included: the median of three runs, and their range. Traces are from
`measuring/benchmarks/make-trace.py PROCESSES MESSAGES`, and the columns give those two numbers.

| `./cutwatch` | 6, 100 | 600, 150,000 | 600, 1,500,000 | the last in 0.1.0 |
| --- | --- | --- | --- | --- |
| `check TRACE --watches measuring/benchmarks/check-watches.yaml --json` | 0.79 (0.72-0.87) | 1.99 (1.83-2.12) | 7.6 (7.2-8.1) | 8.6 (8.3-9.4) |
| the same with `--stamps vector` | 0.75 (0.72-0.76) | 7.1 (6.6-7.2) | not run | |
| `check --cluster`, with the one watch `lock[$key]@$a`: 14, 36,877 and 396,501 detections | 1.24 (1.22-1.24) | 3.2 (3.2-3.7) | 14.8 (14.6-15.2) | 16.2 (15.8-17.4) |
| `report RUN` of that | 0.61 (0.60-0.67) | 0.61 (0.60-0.62) | 0.62 (0.55-0.69) | 0.56 (0.53-0.61) |
| `report RUN --json`: 5 kB, 14 MB and 153 MB | 0.66 (0.64-0.70) | 1.38 (1.33-1.46) | 5.5 (5.4-6.2) | 5.2 (5.2-5.5) |

`./cutwatch --version` takes 0.39 s (0.37-0.42), and `cluster up` 2.9 s (2.8-2.9). A node touches most of its initial heap as it
starts. `CUTWATCH_JAVA_OPTS=-XX:-AlwaysPreTouch` skips that, for a longer tail of delays in
a node's first minutes.

On the shared machine, with the largest trace: `verify RUN` takes 34 s for those 396,501 detections (one run), and
12 to 13 s for the 622 of `lock[$k]@p1 AND busy@p2`. `check` of a generated ShiViz log of 7 hosts and 1,256,700 events
(281 MB), with one keyed flag and one watch, takes 22 to 25 s and 0.54 GB.
