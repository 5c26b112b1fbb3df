# A shipper could not retire from very many runs

Suspected by a model that read the shipper, and shown by a developer, a model, with a real shipper and store.

**How it showed.** With 11,000 unfinished runs of the longest names, a shipper never retired. Its host stayed on the list, and each run would wait for it at the finish.

**Cause.** The request to retire names every such run, and went as one frame. A frame of over 8 MiB closes its link.

**Fix.** `Registration` names 1,000 runs in each request. Only the last takes the host off the list. The shipper's other requests with lists were already sent in parts.

**Cost.** One more commit for each 1,000 runs.

**Test.** `ManyRunsTest`.
