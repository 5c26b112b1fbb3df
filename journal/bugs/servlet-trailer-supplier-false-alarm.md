# A response was called covered before its trailers were made

Found by the tester of the connectors, a model.

**How it showed.** A supplier of trailers lowered a flag, and the client's flag after the body's end was detected with it.

**Cause.** The supplier runs after the last stamp was taken.

**Fix.** A response with trailers is never covered, and a stamp is posted after the supplier.

**Cost.** Across hosts such a response is a doubt.

**Test.** `ServletVerdicts.whatASupplierOfTrailersDoesIsStamped`.
