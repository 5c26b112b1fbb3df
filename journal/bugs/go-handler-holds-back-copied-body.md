# Go's `Handler` held back a copied body and a refusal

Found by the tester of the spools, a model.

**How it showed.** A client had nothing after 8 s from an `io.Copy` whose source paused, or from a handler that refused an open upload with `MaxBytesReader`.

**Cause.** The wrapper hid the server's `ReadFrom`, and the private method by which a limiter has the connection closed.

**Fix.** The wrapper has a `ReadFrom` that hands over at 512 bytes. No wrapper can have the private method, so the adapter infers the limit from a limiter's last read, or from status 413, and trips a limiter of its own on the server's response.

**Not built.** Giving the handler the server's own response for each request with a body. Every flag that such a handler lowers would be a gap.

**Cost.** A copy of 512 bytes or more is not covered, and each read of a request looks at the stack. The inference is not exact. It misses a limit on a decoded body, or one that falls on a buffer's last byte, if the status is not 413: the server then drains as it does with no limiter. At first it also [closed connections needlessly](go-limit-guess-closes-connections.md).

**Test.** `TestACopyThatPausesHasSentItsFirstBytes`, `TestACopyIsFramedAsWithNoRun` and `TestAnOpenUploadOverItsLimitIsRefusedAtOnce`.
