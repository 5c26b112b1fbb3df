# Converting a store of format 1 deleted sound records

Found by a model that read the store's code.

**How it showed.** One bad record in the old log ended its conversion. The records after it were dropped, and the file was deleted. A bad manifest did the same to the files that it named.

**Cause.** The conversion took any bad record for a torn end.

**Fix.** It reads the log as the present format's is read, with `Records.readSound`. It keeps a damaged log, and the files of a damaged manifest, under other names, and logs that.

**Cost.** Those files take disk until the operator removes them.

**Test.** `Version1Test.theSoundRecordsAfterABadOneAreConvertedAndTheirLogIsKept` and `theFilesOfADamagedManifestAreKept`.
