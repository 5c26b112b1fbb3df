# A run that fitted the heap was given up as too large

The tester of the fixes of members and access, a model, found it. It came with the fix of
[many flag names](many-flag-names-kill-every-node.md), and was never released.

**How it showed.** On a node with 256 MiB, 2,400 short jobs each declared the same 200 flags and raised none. The run
ended with `do not fit the heap`, where 0.4.0 reported its detection.

**Cause.** Each name of each history was charged 272 bytes, which included first raises that it might never have.

**Fix.** A history is charged the real size of its arrays and map, and 24 bytes a name for a snapshot's copies: about 90
bytes a name. A first raise is charged 80 bytes when it happens.

**Cost.** A run may still have only half the heap for these. By the charge, 256 MiB holds about 6,000 such jobs.

**Tests.** `UnchargedHeapTest.namesThatAreOnlyDeclaredAreChargedAboutWhatTheyHold` and `firstRaisesAreChargedOnTop`.
