# HTTP headers that left later than their stamp gave false alarms

Found by the tester of `clients`, a model.

| How it showed | Cause | Fix |
| --- | --- | --- |
| On Jetty, a flag fell between `sendError` and a flush | Jetty calls the response committed, so the stamp was not renewed | After an error, each call that may send renews it |
| On Jetty, `startAsync` followed `sendError` | The filter left the response to a worker, but Jetty sends it when the servlet returns | Both orders of the two calls are treated alike |
| On JDK 25's server, a client acted on the status alone | It accepted the stamp of `sendResponseHeaders`, but since JDK 23 the headers leave only with the body | On those JDKs both stamps are the later one |

**Cost.** A stamp for each write after `sendError`.

**Tests.** `JettyTest.anErrorThatIsFlushedIsStamped`, `anErrorBeforeStartAsyncIsStamped`, `ResponseBodyTest.headersThatALaterServerSendsOnlyWithTheBodyCoverIt`.

**Later.** A servlet whose body did not fit its `Content-Length` still gave a false alarm, until [the board and doubts](../http-stamps.md).

- Jetty can clear the headers and answer 500 by itself. That is a doubt. `JettyTest.theAnswerToAWrongLengthIsADoubt`.
- Tomcat fixes the headers at a write far beyond the length, but sends them only later. `TomcatTest.aTextFarBeyondItsDeclaredLengthIsStamped`.
