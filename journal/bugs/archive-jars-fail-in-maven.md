# No Maven project could use the archive's jars

Found by a tester, a model, who followed the manual as a new user.

**How it showed.** After `install-file`, a project that depended on an adapter could not be resolved.

**Cause.** The POM in each jar names `cutwatch-parent`, which the archive lacked. The outside test used a repository that it had deployed from a clone, and so never tried the archive's jars.

**Fix.** The archive has a Maven repository, with the parent, sources and Javadoc.

**Test.** `.ci/outside-test` builds `examples/junit` on that repository alone. `ArchiveIT.itsRepositoryHasEachClientWithSourcesAndJavadoc`.
