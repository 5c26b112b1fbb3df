# The promises, checked before 0.6.0

A tester, a model that wrote none of the code, checked [the five promises](../docs/guarantees.md#the-five-promises) on real nodes. Unlike
[the check before](promises-after-one-log.md), it cut the network. It found no false alarm, no miss outside a named gap, no retraction and no loss.
It found one false refutation, which is mended, and one needless gap, which is open.

## What was checked

| promise | how |
| --- | --- |
| No false alarms. | Each detection must be a match by the program's own vector clocks and times, and its proof must hold. |
| The earliest match, once. | Its intervals are compared with the earliest of the diary. No instance may come twice. A ring must be a shortest one. |
| None is dropped. | Each match of the diary must be detected, or lie in a gap that a fault explains. |
| None is retracted. | All streams, pages, final reports and opened exports must agree. No report may be older than what another node had shown. |
| `never-held` is earned. | It may come only after the finish, and with no gap. No gap may say that two processes drew one id. |
| The program never waits. | It ran on through every fault. Delay was **not judged**, since the full tests shared the cores. The slowest call of the second program took 0.64 s there. |

## Method

Each play had 3 to 6 nodes, three hosts and two or more runs, in a network namespace of its own. Packets were dropped with `nft`, in one direction or both,
between nodes and between hosts and nodes. Faults lasted for 50 to 240 s. The probes were Python's, and the scripts are not in the repository.

- **Forms** is an earlier tester's script. Six processes are killed, paused and moved under random watches of about 90 forms, which are added, re-armed and removed.
  Nodes are killed, paused, cut off, wiped, set back and replaced. Hosts are lost, spools overflow and stamps go missing. It runs `verify`, `notify` and an export.
  Its model had to learn two documented rules: a death starts `NOT` of a gauge, and an abandoned host makes outages gaps.
- **Jobs** is new, and aimed at this release's changes. Six servers work with short jobs, of which 60% draw their names from a small pool. Its 13 watches are locks with and without
  the wall clock, `NOT ONCE`, the recipes for fencing and replicas, `TWICE`, and both forms of `CYCLE`. One run has a retention of 2 or 4 s, and one has none.
  Jobs keep starting, and shippers restart, while there is no majority. Hosts are cut off for 8 to 22 s, and return one by one. In five plays, libfaketime moved one
  host's clock by up to 40 ms.

| build | script | plays | faults | detections | note |
| --- | --- | --- | --- | --- | --- |
| `200fd2085`, the candidate | jobs | 11 | 130 | 104,635 | Eight were the rig's error, as below. |
| `200fd2085` | forms | 13 | 337 | 51,974 | 255 after a full spool were not judged, nor were 31 outage watches beside namesakes or a lost host. |
| `dbfa34570` and `225e7ec12`, with the last fixes | jobs | 4 | 27 | 31,622 | |
| `dbfa34570` and `225e7ec12` | forms | 4 | 100 | 13,632 | 445 were not judged, nor were 13 watches. |

One more play of forms was lost, since the script abandoned a host that had already listed its histories, and was rightly refused.

The plays of jobs had 8,202 histories, 32 losses of the majority, 21 returns of late hosts, 8 restarts of all nodes and 24 spells of a wrong clock. No id was refused.
They trimmed 322,829 events, but in some plays hardly any, since dead jobs hold trimming back for a minute. Timed watches lacked 2,469 matches, all in the plays with a wrong clock, and
each under a gap about clocks. One play had 634,200 keys and heaps of 256 MiB, and dumps of its heaps showed three hash tables with filters.

## Findings

- **`verify` refuted a true outage, and trimming then stopped for good.** It took a watch that was added after a trim, and a restart just past the cut. Two plays met it, and
  0.5.0 does it too. It is [mended](bugs/verify-refutes-late-outage.md): on `225e7ec12`, the small reproduction gives `unproven`, and trimming goes on.
- **An outage at the end of a run can be a needless gap.** Three plays gave a late `NOT y@p FOR 1200ms` the gap "a match depends on the hosts' clocks", on one machine whose clock was
  not set. In one, the last process ended 250 ms before the outage had its length, and the verdict was `incomplete` for that alone. Two small scenes did not reproduce it. This is open.
- **The rig was wrong once.** It moved one host's clock by 8 ms after its processes had started, and `WITHIN 0ms` gave four false overlaps in each of two runs. The hosts shared a machine, so their times were
  [compared exactly](../docs/clocks.md), and a real machine has one clock. Later plays began with that host 4 ms ahead, which makes it another machine, and had none.

## The changed tests

The tester also read each existing test that had changed since `21490f1a`.

| test | finding |
| --- | --- |
| `SilentHoldersTest` | It no longer expects three living copies if two holders die before a shipper with a tiny window has made a third. The old test was wrong: on `21490f1a` it fails with 400 worlds in place of 20. The tester played the dropped case with the dead returning, and 100 of 100 worlds lost nothing. |
| The ledger's `TestCluster.outgrowTheLog` | Looser. One limit of 60 s for 64 MiB became a limit on each commit. It only sets tests up. |
| `ArchitectureTest` | Looser. `match.once` may use `match.results`, as other matchers do. |
| `FencingEffortTest` | Two tests now have clocks that differ. Their old text still passes. |
| `ThreadedRunnerTest` | One test went with the spare threads. |
| All others | As strict as before, or stricter. |

## Not reached

Power cuts, full or damaged disks, TLS, upgrades, the Java and Go probes, real collisions of ids, forgetting, clocks that drift, `CYCLE ONCE` with a wrong clock,
groups under `ONCE`, and any rate near the targets. Whether a late host's backlog was large enough to send out scouts was not observed.
