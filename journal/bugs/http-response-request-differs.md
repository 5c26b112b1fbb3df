# In a run, a response's request was not the program's

Found by the tester of the clients, a model, on real programs.

**How it showed.** A program looked up a `Map<HttpRequest, Job>` by `response.request()`. It found the job with no run, and null in a run.

**Cause.** The client returned the JDK's response, whose request is the stamped copy, and requests are compared by their headers too. Go's `Response.Request` was the copy as well.

**Fix.** Java's client wraps the response, which shows the program's request or, after a redirect, the JDK's without the adapter's headers. A handler of push promises gets the program's request too. Go's transport puts the caller's request back.

**Cost.** One small object for each response in Java.

**Test.** `JdkHttpTest.aResponseShowsTheRequestWithoutItsStamp` and Go's `TestAResponseShowsTheCallersRequest`.
