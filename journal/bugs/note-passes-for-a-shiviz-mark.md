# A note could pass for a mark in a ShiViz export

A tester, a model, gave the lead, and the test below confirmed it.

**How it showed.** A flag was raised with a note that had the words "interval ends". Read back with the documented flags, its export was refused: one event matched both `raise` and `lower`. On another event, the words would have moved the interval.

**Cause.** Notes and the names of flags share a line with the marks.

**Fix.** In users' text, the space of "interval starts" and "interval ends" is written `\u0020`, like the other escapes of an export. The documented flags stay as they are.

**Cost.** None.

**Test.** `CheckLogTest.anExportedDetectionReadsBackAsOne`.
