# On free-threaded Python, calls threw and were lost

Found by the tester of `clients`, a model. [Committing in one step](python-signal-handler-hangs-threads.md) had caused it.

**How it showed.** With four threads on CPython 3.14t, about one call in a thousand raised `IndexError`, and the garbage collector stayed off. A lost lowering gave a false alarm.

**Cause.** A commit tested its turn and then took it, which only the interpreter's lock made one step. Threads also raced to restore the collector's setting.

**Fix.** One `dict.pop` tests and takes the turn. The new turn is given last, so a draft that saw half a commit starts again. A free-threaded build never collects within a built-in call, so there the collector is left alone.

**Cost.** There, a thread that is descheduled within a commit makes the others retry, as the interpreter's lock would make them wait.

**Test.** `test_threads_that_race_for_a_step_all_get_theirs`. It fails without the fix only on a free-threaded interpreter, which CI does not have. The whole Python suite passes on 3.14t.
