# One lock, reached through two namespaces, is a false alarm

Found by the tester of `clients`, a model.

**How it showed.** One client released `/lock` in the namespace `app`, and one with no namespace then took `/app/lock`. They were reported as holding it together.

**Cause.** The flag's key is the whole path, but the stamps lie in each client's own namespace.

**Fix.** A holder still writes in its own namespace, but reads the stamps of every namespace that the whole path lies in. A node that is absent takes no rights to read. One that is there and cannot be read is a gap.

**Not taken.** One tree outside every namespace. A client's ACLs may not reach there, and every handover of such a client would lose its stamp.

**Cost.** One read for each level of the whole path, where an acquire had one in all.

**Test.** `HandoverTest.aLockThatIsReachedThroughTwoNamespacesHandsOver` and `aClientNeedsNoRightsOutsideItsNamespace`.
