# The runs that a node checks could outgrow a frame

Suspected by a model that read the code, and shown by a developer, a model, with a store that is stepped by hand.

**How it showed.** With 11,000 mirrored runs of the longest names, the store's first message to a peer and its hints to a shipper were each over 8 MiB. Such a frame closes its link.

**Cause.** Both named every mirrored run, as [the request to retire](retire-request-outgrows-frame.md) once did. Peers got the whole list again at each change.

**Fix.** `Follow` names only the runs that are added or dropped, and a new link gets them 1,000 at a time. `Hints` names the first 1,000.

**Cost.** `Follow` has one more field, in wire version 5. Past 1,000 runs on a node, a run's pages may reach it 80 ms later.

**Test.** `ManyMirrorsTest`.
