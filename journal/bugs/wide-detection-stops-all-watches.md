# One detection of over 15 MiB stopped every watch of its run

Found by the tester of `engine`, a model.

**How it showed.** `ALL` matched on 16,000 processes with long notes. The ledger refused the entry, and the checker failed at that match after each restart.

**Cause.** Nothing bounded a finding, and `Outbox` takes a refusal for a failure of the whole checker.

**Fix.** `Notes` halves the notes until `FindingSizes` says that the detection fits. If it never does, the watch gets a lost gap, which snapshots and bases keep.
A large detection travels alone. A conclusion over 12 MiB counts some of its gaps in one, which is late if any of them is.

**Rejected.** Dropping the detection in `Outbox` would let the watch end `never-held`.

**Cost.** A cut of over 500 processes is encoded twice.

**Tests.** `OversizedDetectionTest`, `FindingSizesTest`.
