# Once a name had had a second copy, its restarts stopped trimming, or left a gap

Found by the tester of this round's changes to the search, a model. [Hearing the newest copy](restart-takes-a-namesakes-history.md) had caused it.

**How it showed.** A second `b` came and went once. The real one was then restarted every 10 s, and nothing of 2,200 events was trimmed in 116 s. If the copy had been given up before
the first restart, `migrating@a AND NOT paused@b` ended `incomplete`, with a stranger's gap.

**Cause.** Each restart ends the dead copy again, by a life that is never born. The checker took that for a return. `Timeline` began the wait to give the copy up afresh,
and `Strangers` took a part with only `NOT` to hold from the old death on.

**Fix.** A process that inherits takes part only from its birth. The close of an unborn life leaves the time of the last end as it was. A stranger is judged at its birth, by all that it
has inherited, which also spares a forked worker a needless gap.

Each such restart still added two records to the copy's history, and brought it back from the archive. Now the copy's header says that it has been ended, and later restarts only read its clock.
The checker's rule stays, since the first ending is no return either.

**Cost.** One field of spool 2.

**Test.** `UnbornLivesTest`, and `DoublesTest.aCopyIsEndedOnceAndHeardByEachRestart`.
