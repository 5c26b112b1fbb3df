# A leave with a dead voter ended the ledger

Found by the tester of `operator`, a model.

**How it showed.** One node of three had lost its disk, and `cluster leave` named a healthy one. The cluster never served again.

**Cause.** `Leadership.dismiss` checked only that some seat remained. A change of voters counts once it is logged, and the new list needed the dead one.

**Fix.** The leader calls the roll: a majority of the remaining voters must answer after the question was put, and have all that is committed.
"Heard within the last second" was rejected, since the fault may be younger than that. `Removal` asks once as a trial, before it changes anything, and again for the change itself.

**Cost.** A refusal takes 2 s. A voter that loses its disk within the milliseconds of the change still stops a ledger of two, as it would a moment later.

**Test.** `LeaveTest.aLiveVoterStaysWhileAnotherIsDeadAndTheDeadOneCanGo`.
