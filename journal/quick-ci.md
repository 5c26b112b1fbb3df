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

## Checks that had been weakened

`DamageTest`, `RecoveryTest` and `DoubtsTest` excused every outage beside a lost host. The excuse is right while that host has said nothing, since
[a namesake may have run there](bugs/namesake-on-abandoned-host-false-outage.md). Now each such seed is played a second time, with the lost histories named and a last answer of the host,
and that play excuses nothing (`LostHost`). Without the answer the second play fails at seeds 156, 691 and 9000000000121. The last two are those for which the excuse was added.

`OneBadNodeTest` once held 30 seeds, as they are drawn, to 0.8 s more than without the fault. Then it gave them a roomy window, and seed 2 an allowance. The first check is back, and passes since
a shipper asks for its acknowledgement. Seeds 31 and 41, which came later, take up to 1.1 and 1.3 s more with their logs of 256 and 1,024 bytes. They keep the limit only with a log of the real size.

`LeaveFixture` waited for some segment, and then damaged it. The log often had the history too, so the copy had not gone. It now stops the node once a store that is recovered from
its segments alone serves all of the history, and deletes the log. After each kind of damage it asserts that the disk no longer serves it, so a bad set-up cannot pass for a loss.
