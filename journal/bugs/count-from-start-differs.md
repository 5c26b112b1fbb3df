# A count's match depended on when it was checked

Found by the tester of the watch language, a model.

**How it showed.** A live `AT LEAST 1 NOT ready@worker-*` reported worker-2. Added after the finish, it reported worker-1, which opened 5 s after the match.

**Cause.** An interval that is true from the start came first in the order, but a live watch does not wait for a process that has yet to open.

**Fix.** In a live run, such an interval takes its place at its process's opening.

**Cost.** A match of such intervals alone now waits for the other processes, as any count does.

**Test.** `CombinedFormsTest.aCountPassesOverAProcessThatOpenedAfterItsMatch`.
