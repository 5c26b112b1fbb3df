# One lock, reached through two namespaces, is a false alarm

Found by the tester of `clients`, a model.

**How it showed.** One client released `/lock` in the namespace `app`, and one with no namespace then took `/app/lock`. They were reported as holding it together.

**Cause.** The flag's key is the whole path, but the stamps lie in each client's own namespace.

**Still open.** No fix was tried. One tree outside every namespace would mend it, but a client's ACLs may not reach there, and every handover of such a client would lose its stamp.

**Test.** `HandoverTest.aLockThatIsReachedThroughTwoNamespacesHandsOver`, which is expected to fail.
