# A query was decoded in the body's charset

Found by the tester of `surfaces`, a model.

**How it showed.** `run=caf%C3%A9` with a Latin-1 body started the run `cafÃ©`. A bad escape dropped a filter, and half a surrogate pair in a body gave 503.

**Cause.** Javalin decodes the query with the request's charset, and passes over what it cannot decode.

**Fix.** Jetty's strict UTF-8 decoder reads the query. Both kinds of bad text get 400.

**Tests.** `HttpApiTest.aQueryIsUtf8WhateverTheBodyIs` and `textThatIsNoUnicodeIsRefused`.
