# An observer that came late to a restore stops the voters at their next restart

Found by the tester of `observers`, a model. **Open:** no fix has been tried, and it has no test.

**How it shows.** The voters are restored and serve. All nodes then start together, the observer for the first time since its backup. None serves until `is-current` is created again.

**Cause,** from reading. The observer still has its sightings of the voters from before the restore, by which their disks count as old.
