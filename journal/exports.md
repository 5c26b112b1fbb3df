# A run in one file

**Problem.** `run` deleted its data as it ended, so each further question cost another soak. A cluster's run could not be given to someone who has no access to it.

| what the file holds | why, or why not |
| --- | --- |
| the histories alone, checked again on opening | Losses, clocks' breaches, re-armings and trimmed bases would each need a second form. Detections would get other numbers, and opening would take as long as checking |
| a copy of a node's directory | It has every team's runs, and in a large cluster only a part of each |
| **chosen:** the run's record and rows from the ledger, as they are stored, and its histories | The report is the same to the byte, and the ledger's own migrations will open old files |

Only a finished run is exported. The rows are read after the record, so a detection that came between the two would be in the table and not in the count, and its instance could never be reported. The writer checks that none came.

One gzip stream gives the checksum. A zip would have spared the unpacking, but the JDK does not check an entry's checksum on a random read.

**Found by the test.** The embedded node refused a second run, but a change over HTTP goes to a plain copy of the debugger, which did not. That run would have been checked against the file's histories. The server refuses it now.

**Diagrams in the HTML report** are drawn by the live page's own script, packed into the file. Drawing them in Java would show them where scripts are barred, as in Jenkins, but would be a second copy of 270 lines of layout.

**The run's errors** were at first only in the memory of `run`, so an opened file could pass though the program had crashed. A record of their own in the file would have needed a way through the writer, the reader and the node, and again for a second export.
They are now in the ledger's record of the run, which the file already holds. `run` and `report` get their exit status from the same report.
