# Detections under `FOR` were seconds late while many keys waited

Found by the tester of `core`, a model.

**How it showed.** After a process died with 60,000 keys up, every detection of `lock[$k]@$p FOR 15s` came 2 to 13 s late.

**Cause.** An instance that had used up its quick tries was tried again only in slow rounds, 16 in a step, with all the others that waited.

**Fix.** Such an instance also sets an alarm, for the sighting that it needs. `Alarms` keeps a heap for each process, in scratch. It stays in the slow rounds, which notice a release and let trimming go on.

**Cost.** Five words of scratch for each instance that waits.

**Test.** `ManyWaitingKeysTest`.
