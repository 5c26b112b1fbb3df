# One queue for all tests

**Problem.** `.ci/run` took 43 to 57 minutes on 32 cores, and two of its last four runs failed. Maven starts a module's tests only when those of the modules
that it uses have ended, so `checker`, `node`, `server`, `cli` and `audit` ran in a chain. The seeds ran afterwards, since they would have starved the real clusters.

## Learning how a test is run

| option | why not, or why |
| --- | --- |
| More forks, and `-T` | The chain stays, and so does the crowding: Surefire knows nothing of cores. |
| A class path for each module from `dependency:build-classpath`, and JUnit's console | The poms have 40 executions of Surefire, some with older libraries, other JUnits, tags, properties and variables. All of that would be written twice. |
| **Surefire starts each JVM as ever, and a JUnit filter in it writes down the set-up and drops every test** | Chosen. The poms stay the only source, and the list of tests is Surefire's own, which also shows whether one was never run. It costs a JVM for each execution. |

The scheduler is in Python, which has `wait4`, `sched_setaffinity` and `SCHED_IDLE` at hand.

**The count is the same.** At `e1ee60d8`, `mvn verify` with the old flags was run with an extension that skips each test's body, so that it expands every parameterized test.
It reported 5,695 tests in 530 classes. A real run of the queue had the same number in every class.

## Runs

All on one machine of 32 cores. Unless a row says otherwise, other work kept its load average between 40 and 130.

| run | took | CPU, in core-minutes |
| --- | --- | --- |
| `.ci/run` at `e1ee60d8`, with no recorded costs and the seeded tests one after another | 33:45. The build ended at 0:57, and the last test that is not seeded at 20:10 | 446: properties 159, simulation 120, the other tests and the scripts 162 |
| All but the seeded tests at `e5083b00`, with recorded costs | 16:16 | 183 |
| `.ci/run` at `4ff3d58b`, on a machine that was idle for its first ten minutes. Six of 6,288 tests failed | 17:53. The build ended at 0:55, and the last test that is not seeded at 12:17 | 477: properties 181, simulation 105 |
| `.ci/run` at `b652bca2`, on the idle machine. All passed | 16:24 | 475 |
| `testing/run` at `59c7cad6`, on five cores | 16:31 | 37, and its jobs held cores for 64 |
| `testing/run --changed`, after an edit in `store`, on five cores | 1:39, for 114 of the 340 classes that it can reach | 4 |

446 core-minutes are 14 minutes of 32 cores, so that is the limit until the seeds get cheaper. The cores that the jobs hold come to 13 minutes of the machine.

## The seeds

We had guessed that they take 9 core-hours, and that generators and the oracle waste much of it. They took 4.6, each package in one JVM with the parallel collector.

| finding, by async-profiler or the run above | what was done |
| --- | --- |
| `OneBadNodeTest` ran for 451 s on one thread, and each property ends on a few long seeds | The module's tests run side by side. Its gain was not timed alone. |
| The optimizing compiler took 47% of the first 135 s on eight cores | One JVM for each package, and not for each class. |
| The check of durability asked empty stores for every byte, and each refusal was two exceptions: 15% of the JVM's samples | It asks such a store once. That left 7%, in a profile of one story. |
| Properties: the oracle 8%, recording 1%, assertions under 1%. The rest is the product, built anew for each restart and base | Nothing. |
| The checker parses each condition again and again: 9% of the properties | Nothing. It would save half a minute, and belongs in the checker. |

## Tests that failed now and then

- `NamesakeRunsTest` deleted a run and started a shipper. The store hears of a deletion later than the client, and a shipper that comes between takes the run up, which hides the bug that the test expects.
  That is our reading of one failure in six plays under load. The set-up now waits until another shipper has heard of the deletion.
- `LostMajorityTest` with five nodes once found that an empty node named a leader, at a load average of 100. No barrier had passed. It had waited for only one of the two survivors to forget the old leader,
  and an empty node repeats what the other believes. It now waits for both. The failure was not reproduced, so this cause is not proven.
- Ports: as root, each JVM has a network of its own. No clash was seen.

## Checks that had been weakened

`DamageTest`, `RecoveryTest` and `DoubtsTest` excused every outage beside a lost host. The excuse is right while that host has said nothing, since
[a namesake may have run there](bugs/namesake-on-abandoned-host-false-outage.md). Now each such seed is played a second time, with the lost histories named and a last answer of the host,
and that play excuses nothing (`LostHost`). Without the answer the second play fails at seeds 156, 691 and 9000000000121. The last two are those for which the excuse was added.

`OneBadNodeTest` once held 30 seeds, as they are drawn, to 0.8 s more than without the fault. Then it gave them a roomy window, and seed 2 an allowance. The first check is back, and passes since
a shipper asks for its acknowledgement. Seeds 31 and 41, which came later, take up to 1.1 and 1.3 s more with their logs of 256 and 1,024 bytes. They keep the limit only with a log of the real size, and are an open bug. The other 43 are held to it as they are drawn.

`LeaveFixture` waited for some segment, and then damaged it. The log often had the history too, so the copy had not gone. It now asks the running store to file the history and read it back
(`StoreAccount.verify`), stops the node, deletes the log, and asserts that a store which is recovered from the segments alone serves all of the history. After each kind of damage it asserts that the disk no longer serves it, so a bad set-up cannot pass for a loss.

The first mend restarted the node until its segments had the history, and once ran out of its 30 s. The likely cause, read from the code and not reproduced: a log does not say that its last
pages are confirmed, and a start files only what peers confirm again within a second. A node that takes longer to hear from them files those pages a minute later. The log keeps them
meanwhile, so the product loses nothing.
