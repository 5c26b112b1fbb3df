# The live page listed a process twice

Found by a tester, a model, with a cycle.

**How it showed.** The list of detections said "a, a, b" for a ring in which `a` had two arcs, and "and 3 more" counted arcs.

**Cause.** A headline took the first entries of the cut for its processes. Under `CYCLE`, `HOLDS`, `TWICE` and `ONCE`, a process may have several.

**Fix.** A headline lists and counts each process once.

**Test.** `HeadlineTest`.
