# An export numbered detections otherwise than its cluster

Found by the tester of the operator's tools, a model, on real programs.

**How it showed.** A finished run was exported just after a watch was added. `open` checked that watch itself, and 158 of 160 numbers stood for other detections.

**Cause.** The export asked only that the run had finished. It looked for new detections before it wrote the histories, which take nearly all of its time.

**Fix.** Every watch must have concluded first, and the count of detections is compared at the very end.

**A bug of the fix.** The tester of these changes, a model, signalled a `run --export` whose checking was behind. It wrote no file, and its history was gone. No cluster outlives that export, so it again holds whatever there is.

**Cost.** `export` waits for the checking, and fails after `--patience`. A run whose checking cannot end is exported only once the watch is removed.

**Test.** `ExportWriterTest`.
