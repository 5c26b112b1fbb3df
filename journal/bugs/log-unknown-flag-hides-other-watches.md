# Open: on a damaged log, one watch's unknown flag hides another's match

Found by a model that read the log's reader for ways in which watches affect each other.

**How it shows.** A host's event is missing, and `f` is raised after it. `f@a AND f@b` is detected alone. Beside a watch
with `NOT g@a`, it is `incomplete`, unless an event has set `g` since.

**Cause.** All watches share one history of each host, in which a flag is true or false. An unknown flag is played as
false, so under `NOT` only a gap keeps it from matching, and a gap stops every watch.

**Why it is open.** Playing the flag as true would do only if no other watch has it without `NOT`, and not for a key
variable. It would also show a raise that the log lacks. A cure needs a history that can say that one flag is unknown, or a
run for each watch. Checking the watches separately gives each its own answer.

**Test.** `CheckLogTest.anUnknownFlagUnderNotHidesNoOtherWatchsMatch` is expected to fail.
