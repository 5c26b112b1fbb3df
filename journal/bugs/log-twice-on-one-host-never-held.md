# TWICE missed a repeat in one host's log

Found by the tester of users' first attempts, a model.

**How it showed.** `TWICE settled[$payment]@worker-*` ended `never-held` although one host logged "settled p1" twice.

**Cause.** A `raise` was played as `set`, whose repeat is no event.

**Fix.** If a watch counts that flag with `TWICE`, a repeat is played as a hold that ends at once, and a repeat in unread text is a gap. With `HOLDS` it is refused, since a log does not say which hold a `lower` ends.

**Cost.** A watch with `HOLDS` on such a log no longer runs.

**Test.** `RepeatedRaisesTest`.
