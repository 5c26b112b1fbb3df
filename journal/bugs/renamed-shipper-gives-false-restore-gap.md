# A shipper that had run under another name reported a restore

Found by the tester of `hosts`, a model. Knowing hosts by their spools had caused it.

**Cause.** The mark that a list was given did not say under which name, and a run that still waited seemed to have forgotten it.

**Fix.** The mark has a hash of the name. Letting a spool carry its place from name to name was rejected: clones of one disk differ only by their names.

**Test.** `HostIdentityTest.aListUnderAnotherNameIsNoSignOfARestore`.
