# A host's own facts

**Status: the rules are built, and their carrier is not.** A clock is now trusted only while readings cover it. But those facts still travel through the
ledger, apart from the host's records. This page has what was done, and the design that would move them into the stream.

## The problem

Records go from a shipper to the stores, and facts about their host go through Raft. Nothing orders the two, so code does:

| mechanism | what it keeps in order |
| --- | --- |
| `RunClock` holds pages back until a report is committed | a jump or a breach, before the records that it concerns |
| Each detection carries a version of the facts, and `ClocksChangedException` rolls a checker back | a checker that read a page before it heard of that commit |
| `RollCaller`, `RunRoll` and `Attendance` | "this host has started nothing else", before an outage is reported |
| `RunClock`, `RunClocks` and `UncomparedClocks` | the start and end of each breach, between shippers that come and go |

And a clock was trusted until somebody accused it. Testers, who were models, found five wrong verdicts that came of that.

## What was built

| rule | page |
| --- | --- |
| Only a command says that a host has no more | [SIGTERM](bugs/sigterm-takes-a-host-out-of-its-runs.md) |
| A comparison covers 4 s, and nothing is shipped that none covers | [a shipper that was cut off](bugs/cut-off-shipper-skips-the-clock-check.md) |
| A breach covers the whole of each absence that it touches | [a host that is away](bugs/breach-ends-while-a-host-is-away.md) |
| Two times are compared by what is known of those two hosts: `Clocks.between` | [a host that left uncompared](bugs/uncompared-host-ahead-false-alarm.md) |
| A history's times are held to its host's clock | [libfaketime](bugs/faked-clock-never-held.md) |

`RandomClockFaultsTest` plays kills, pauses, cuts, restarts of the nodes and steps of clocks against the real watches, timekeepers and ledger. It demands
that no two shipped times of one moment are ordered, and that right clocks end in no breach. The simulation runs the shipper's checks too, with right clocks.
That showed an old delay: a host's first pages of a run wait for a timekeeper, and so about half a second for each of the first stores that is silent. It is [mended](bugs/first-pages-wait-for-each-timekeeper.md).

**A wrong guess.** We first designed rounds in the ledger, in which every awaited clock must agree before a breach ends. It would have been a third state
machine, and it missed a host that had never reported. Lengthening the breach when a host returns needs no state, since an absent host has shipped nothing.

**Why not the stream at once.**

- The ledger's machines cannot be deleted by it. A stored conclusion names a version of the facts, and a stored detection is dropped if it predates a change of the
  clocks. So replaying a log of version 8 must count exactly the changes that it first did. Only an importer frees that code.
- The checker prunes on one axis of time, at some sixty places that read `Clocks`. Clocks that grow with each page would check every timed watch again at each page,
  unless a match can wait for its readings. That is a change in every timed matcher.
- A history that no process wrote must be left out of rosters, lists, exports, `verify` and trimming.

**A second look, for the roll calls alone.** We asked whether `PROCESS` and `THROUGH` could land first, and delete the roll calls. By reading, they cannot:

| what stands in the way | why |
| --- | --- |
| `THROUGH` needs `READING` | A host with no history has no checked clock. A roll call dates its answer by the call. In a stream, only readings could. |
| The roll also ends breaches | The first answer after a host has gone ends that host's breach, and changes the facts' version. |
| `RunRoll` stays | So replaying a log of version 8 needs its numbering of calls, which depends on every answer. |

That would delete about 190 lines, in `RollCaller`, `RollAnswers` and the wire, and add a history that stores, lists, bases and exports must each leave out. And a roll call
costs nothing until a match waits for one, while every idle host would send `THROUGH` to every run for ever.

So a watch that needs "no other process has done this" should ask `Attendance.isCompleteBy`, as outages do, and only once it has a match. The price is a round of
commits before that detection, and calls are half a second apart. The stream is worth building only whole, and after the importer of step 1.

**What the reports cost,** counted from the code and not measured: three commits as a host joins a run, one at the finish, and one a minute between. That is five a second for 300 hosts.

## The design

### The host's history

Each boot of a spool root has one history in each run in which it has a process. Its id is a hash of the machine and the spool, with a reserved bit. It needs no
new frame: it is a piece of the ordinary page, and the last one, so each fact follows the bytes that it speaks of. The shipper appends it to a spool of its own,
so that a successor continues it. Its `OPEN` has a flag that says "host", which makes the history format version 5.

| record | fields | when |
| --- | --- | --- |
| `READING` | timekeeper's id and monotonic time, least and most offset, own wall and monotonic time, the node's wall time | for each timekeeper, once a second, and at once after a step |
| `PROCESS` | history, its length at the start of this life | before the first byte of each life |
| `THROUGH` | wall time | all that any process here recorded before then is in this page or an earlier one. Each tick for a run with an outage watch, and else with each reading |
| `STRAY` | history, offset | a program is shown another clock |
| `CLOSED` | wall time | by `retire`, or with the host's final list |

That is about 80 bytes a second for a host. Which hosts a run has, and their final lists, stay in the ledger.

### The rules

1. A **setting** is a stretch of one host's readings in which its wall clock less its monotonic one stays within 2 ms. A step ends it, and the time between two settings is a jump.
2. A time is **covered** if confirmed readings of its setting lie on both sides of it. Its offset from a timekeeper then lies between theirs, with the allowance for drift.
   A long absence is thus covered by its two ends, as it is today.
3. Two times of different hosts compare if both are covered, and some timekeeper has readings of both settings, directly or by way of a third host. They compare within the
   tolerance, unless those readings prove a greater difference. Otherwise that pair is unknown, which is a gap.
4. A timed match waits until its times are covered, or their host has closed or been abandoned. So both racers judge alike, and no detection rests on a fact that may change.
5. Searches prune by the widest proven difference among the covered times. A reading that widens it has the timed watches checked again, as a new breach does today.

Timekeepers then only tell the time. They remember nothing and compare nothing, and no breach has to begin or end. `status` works out its breaches from the same readings.

**The price** is rule 4. A timed detection waits for the next reading, which is up to a second, against a budget of 0.1 s. So while a run has a timed watch, a shipper
must ask a timekeeper at every tick. That can ride on the page's frame and its acknowledgement only if the store answers at once. It has to be measured on the fleet first.

### Migration

A run keeps the clocks that the ledger had at the upgrade, as a frozen list of breaches and jumps. Each lasting breach ends at the first moment after it that rule 3 covers for
all hosts. A time from before its host's first reading is judged by that list, and a later one by the rules. Bases carry each host's last reading before their cut, in a new
version, and exports carry the hosts' histories.

### The order of steps

1. Replay logs of version 8 and 9 in an importer, which writes a snapshot. That frees `RunClocks` from counting as it did.
2. Ship the host's history with `READING`, and have the index keep it aside. Compare the clocks that it gives with the ledger's, in the simulation and the audit.
3. Judge by it in `Clocks.between`, with rule 4. Delete `RunClock`'s holding back and its breaches, `HostReadings`, `UncomparedClocks`, `LastOffsets`, the detections' version of the
   facts and `ClocksChangedException`.
4. Add `PROCESS` and `THROUGH`, and delete the roll calls.
5. Add `CLOSED`.
