# A GET could delete a run

Found by the tester of `surfaces`, a model.

**How it showed.** `GET /api/runs?run=r` with `X-HTTP-Method-Override: DELETE` deleted the run.

**Cause.** Javalin routes by that header, and has no setting against it.

**Fix.** A request that has the header gets 400, on every port.

**Test.** `HttpApiTest.aGetChangesNothingWhateverItsHeadersSay`.
