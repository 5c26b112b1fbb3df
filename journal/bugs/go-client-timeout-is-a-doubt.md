# `Client.Timeout` turned detections into gaps at random

Found by the tester of the outside systems, a model.

**How it showed.** Twelve takeovers after a timeout gave nine detections.

**Cause.** The client also closes `Request.Cancel`, whose error was taken for a closed connection. Any timeout or cancellation during the body was taken for one too.

**Fix.** One function says whether an error is the server's doing, for the headers and for the body.

**Cost.** None.

**Test.** `TestAClientThatGivesUpHasNoDoubt`.
