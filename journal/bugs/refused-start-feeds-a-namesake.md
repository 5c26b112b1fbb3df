# A run whose start the disk refused gave its history to a namesake

Suspected by a model that read the code, and shown by a developer, a model, on the real programs.

**How it showed.** A disk refused `runs-started`, but took the run's pages. The cluster was restored to before the run, the name was used again, and then that store came back. The new run had a false alarm.

**Cause.** The view goes to the store even if [the note](store-takes-pages-of-an-unknown-run.md) is refused, since it may carry the deletion that makes room. Nothing then kept the pages off the disk.

**Fix.** While the disk lacks the start of some run, the store's writes fail as on a full disk, but for those that free space. `status` gives the reason.

**Cost.** A disk that refuses only that file stops the store for all runs, until a second after it takes it.

**Tests.** `NamesakeRunsTest.soDoThoseOfARunWhoseStartTheDiskRefuses` and `aRunGoesOnOnceTheDiskTakesItsStart`.
