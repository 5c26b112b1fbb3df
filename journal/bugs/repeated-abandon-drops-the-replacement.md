# A second `abandon --host` gave up the host's replacement

Found by the tester of `hosts`, a model.

**Cause.** With no spool of that name away, all were given up, and at a repeat none is away.

**Fix.** Once one spool of a name has been abandoned, a connected one is spared. To give that up too, stop its shipper first.

**Test.** `HostIdentityTest.abandoningAReplacedHostSparesItsSuccessor`, which had pinned the old behaviour.
