# Deleting a run made `open` throw in processes that still used its name

Found by the tester of `operator`, a model.

**How it showed.** After `cutwatch delete`, about one in a hundred probes that opened for that run threw in the application.

**Cause.** Probes made the run's directory again, the shipper deleted it ten times a second, and a probe that was opening did not expect that.

**Fix.** Both probes start again if a file goes while they open. The shipper deletes such a directory once a second.

**Cost.** None. Probes of earlier releases can still throw.

**Tests.** `OpeningTest.itOpensThoughTheDirectoryIsDeletedMeanwhile`, and its twin in Python's `test_probe.py`.
