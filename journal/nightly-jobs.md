# What a nightly job is told

## The problem

A soak with no traffic exited with 0. A bug that was already filed failed every night, and hid the next one. A retry failed on the name of its run.

## Where `expect` and `known` live

They could have stayed in the command, which would read the watches file again for `report`. Then the page, the metrics and a colleague's `report` would disagree with the job. So they are part of the watch, in the ledger.
An arming leaves them out. A checker's snapshot holds only name, condition and time, and is compared with the ledger's armings, so with them in, no snapshot would have fitted.

The ledger counts known detections as it records them. The result of a watch then costs nothing to ask for, even at a million detections. Only watches with `known` pay for decoding.

A watch whose detections are all known is `incomplete` if it has a gap, since the gap may hide one that is not. The first draft worked the result out from the report's list of gaps, which `gaps=0` empties. It is now a field.

## Interchangeable variables

Which process of a pair is `$a` is the checker's choice, so `{a: east, b: west}` must fit both. Comparing the values as a set would be wrong for `read[$k]@$a AND write[$k]@$b`.
An entry is tried under each exchange of variables that leaves the set of terms as it is. That missed `$x < $y`, which tells two variables apart with no term, so those are now held still.

## The id

`instance` looked like the id, but it hashes the ids of histories, which are new in each run. The id hashes the watch's name and its bound terms as text, and a test pins one value.

A baseline does not change the exit status. If it did, a job that keeps last night's report would fail once on a new bug, and pass from then on.
