# Go's `Handler` hid a size limit, undeclared trailers and `Pusher`

Found by the tester of the clients, a model.

**How it showed.** In a run, `ParseForm` refused 10 MB under an outer limit of 50 MB, an undeclared trailer was lost, and `w.(http.Pusher)` failed.

**Cause.** The wrappers hid the limiter's type and `Push`, and the server gives such trailers only to its own request.

**Fix.** A limited body is wrapped in a limiter again, trailers are copied at the body's end, and the response has `Push` if the server's has.

**Cost.** None.

**Test.** `TestAnOuterLimitReplacesThatOfParseForm`, `TestAnUploadWithinItsLimitKeepsItsConnectionAndItsUndeclaredTrailer` and `TestAResponseCanPushOnlyInHTTP2`.
