# An upload that reused its buffer sent the wrong bytes

Found by the tester of `clients`, a model.

**How it showed.** A client read a file into one buffer and sent it three times. In a run the server stored the last piece three times, and the status was OK.

**Cause.** A request waited for the stream's first notice as an object, and was marshalled afterwards.

**Fix.** It is marshalled in `sendMessage`. Only bytes wait.

**Cost.** A stream to a server without the adapter copies each request once more.

**Test.** `CallersViewTest.aBufferMayBeUsedAgainOnceItIsSent`.
