# Closing a streamed request's body was no doubt

Found by the tester of the clients, a model.

**How it showed.** A handler closed the body, which waits for its end, and then raised a flag. It was detected with a flag that the client had lowered before that end.

**Cause.** Only reads recorded the doubt.

**Fix.** So does each other call that waits for the body or tells of it: closing the body, the response or the exchange, `available`, `isFinished` and the like, and in Go a write or flush that reaches the server.

**Cost.** More doubts for a streamed request.

**Test.** `DoubtsTest.aCloseWaitsForTheEndOfAStreamedRequest` and `TestAWaitForTheEndOfAStreamedRequestIsADoubt`.
