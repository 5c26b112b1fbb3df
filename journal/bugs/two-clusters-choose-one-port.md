# Two local clusters choose the same ports

Found by the full test run, in which `OperationsIT` once lost a port. What took it is not known.

**Cause.** `FreePorts` looked for TCP ports that nobody had bound. A node binds them a second or more later, and not at all while it is down, so another `run`, `cluster up` or test could choose them meanwhile.

**Fix.** The chooser binds each node's UDP port of the same number, which other choosers then cannot. It holds the last 128 until it exits. That replaces the audit's own list of reserved ports.
Another program can still take a port in that second, and the start then fails with the reason.

**Test.** `FreePortsTest.portsThatAreChosenButNotYetBoundAreNotChosenAgain`.
