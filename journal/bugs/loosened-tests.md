# Tests that had been loosened after they failed

Listed by a model that read the project's history. Each got its strict form back, unless this says otherwise.
The audit gained a mark for scenarios that are [expected to fail](../../docs/audit.md#known-issues).

| what had been loosened | what became of it |
| --- | --- |
| `damaged-in-gap` excused every match of an outage (`ed0679ac`) | **Mended:** a gap says whether it dropped damage. Missing matches are again excused only from 3 s before the damage. Earlier ones may come late |
| `trimmed-deaths` and `trimmed-upgrade-live` got a retention of 15 s (`ed0679ac`, `34115fb4`) | Both have 6 s again, and no longer allow "it died unseen". Both pass with both kinds of stamp, now that [a dead process is awaited for a minute at the least](late-joiners-match-missed-with-retention.md) |
| `every-copy-gone` allowed a gap about a flag's spelling (`01d28edc`) | The strict form failed, and [the product was mended](lost-history-blamed-on-spelling.md) |
| `upgrade-live` stopped mixing old and new probes (`2377ef42`) | `upgrade-mixed` is the old scenario, and demands exact answers. It passes from 0.3.0. From earlier releases it is **expected to fail**, since their released probes cannot read later stamps. The form that demands gaps is now `upgrade-unreadable` |
| 78 runs of 90 are admitted in 512 MiB (`5e90631d`) | `MemoryAccountTest.ninetyRunsAreAllAdmitted` is back, and passes now that [a small checker takes less](ninety-runs-do-not-fit.md) |
| `flood`'s recorder was changed after each failure (`67314f17` and before) | Not undone. The limits never changed, and the old recorder timed its own backlog. One new play had a p99 of 111 ms. That this was the only cause is still inferred, and ten plays on an idle machine are still to be made |
| `host-rebooted` excuses a new process's first half second | **Open.** `host-rebooted-unheard` has no such excuse and plants a match there. With `direct` stamps it is expected to fail, as is `OpenLimitsTest.aProcessThatStartsAfterAHostWasLostMatchesAtOnce`. Lamport times cannot show that the lost records came before the new process; no fix was tried |
| Failed scenarios were played until they passed | The limits were never changed. [The results](../../docs/audit.md#results) now list every play. The stalls of [an unreachable leader](detections-stall-while-leader-unreachable.md) and of [one that cannot call](detections-late-while-leader-cannot-call.md) have fixes. The failures at the full rate were not played again |
| More rollbacks of a disk went unseen (`8cf0519a`) | **Mended**, for [disks set back in place](detection-vanishes-after-in-place-rollback.md) and [`rsync`](rsync-restore-retracts-a-detection.md). `RollbackTest` |
| `DeathsTest` allowed a needless gap (`8cc5ea78`) | [**Mended**](died-unseen-after-a-base.md). It demands exactly the oracle's gaps |
| A final report may add ends to a detection (`e9a21991`) | Adding them is a documented feature, so byte equality was the wrong test. Stored detections must be unchanged, added ends must be true, and now all reports must add the same. That [needed a fix](reports-give-different-ends.md) |
| A shipper's capacity in 128 MiB fell (`a839b002`) | **Open**, and it has no test: 1,800 processes took about 145 MiB. The audit still holds its own shippers to 128 |
| `DamageTest` waited 0.9 s of simulated time (`7fd36b68`) | The original 0.3 s was shorter than the checker's designed wait of 0.5 s. It now waits 0.6 s |
| The simulation waited for a trailing checker before a base (`6342d8fb`) | The wait is gone, and 5,000 seeds pass. Seeds play other schedules than they did then, so the one that failed was not replayed |
| The key benchmark got a reply (`70ee35a9`) | Kept. Without it every interval of the taker could still match, so none may be trimmed |
| `ForgottenHostTest`'s cut-off shipper could register again before it was cut off (`3013ec85`) | The host is now forgotten while no store runs, and the list must be empty |
| `DecodedHistory` let any gap, and then anything, follow a closing mark | Only a sealer's three records may: a gap for an unrecorded change, a skip and a seal |
| Python's test of an interrupted close ignored the header's first 64 bytes | It compares every byte, and demands the unrecorded mark |
| `GrpcVerdictsTest` no longer released before the last request and took at a lost half-close (`755ff095`) | **Open.** That case ended `never-held` until a lost half-close became a gap, and is now `incomplete`. `anEarlierReleaseIsOrderedBeforeAHalfCloseAfterAGracefulShutdown` is the old form, and is expected to fail. Another test demands exactly that gap |
| `DrainingServerTest` stopped counting notices at a limit, and put three cases in one test that fails at the first (`7aae924f`) | The count is back. `chunksOfANewSizeGiveNoWrongAnswer` plays each of the three |

## Loosened between 0.3.0 and 0.4.0

| what had been loosened | what became of it |
| --- | --- |
| If a cut had any bound, the oracle let an open `TWICE` hold claim any `until` (`b5f06fec`) | It may now pass its process's last event only as far as a bound on that very process needs |
| `MissingHistoryTest` and `DamageTest` skipped every watch that compares two processes | Without the excuse they fail, because such a match waits until its processes have been seen after its last start. `Runs.needsASighting` excuses just that |
| `UnheardLives` excuses outages before the finish, and never asks whether a host is unheard (`6d15a57f`) | Those recordings are traces, where any process may yet appear, so the excuse is right there. `LiveOutagesTest` now demands every outage before the finish, in live runs with no fault whose histories have all ended. No property does so with faults |
| `DeletedUnseenTest` dropped a 0.3.0 probe's history that no shipper saw (`1fbd6b45`) | Kept. The run's directory is made and deleted while the shipper is away, which leaves the disk as if the process had never run. A gap for that would be a gap for every restart of a shipper |
| `HostIdentityTest` dropped a host that never had a shipper (`632a88c4`) | Kept, since such a host leaves no record in the cluster. [The guarantees](../../docs/guarantees.md) list it |
| `NodeProcess` gives a node two minutes to listen (`cf29d357`) | Kept. Counting from `main` would still time the loading of classes on a busy machine |
