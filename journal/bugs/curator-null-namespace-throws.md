# The Curator adapter threw on a client from `usingNamespace(null)`

Found by a model, while it wrote the test of [two namespaces](curator-namespace-splits-stamps.md).

**How it showed.** With Curator 5.4, in a run, wrapping any recipe threw a `NullPointerException`.

**Cause.** There such a client's namespace is null, and not empty.

**Fix.** Null is taken for empty.

**Test.** `HandoverTest.clientsThatHaveLeftTheirNamespaceHandOver`, on the oldest Curator.
