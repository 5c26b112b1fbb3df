# Two common forms of webhook URL delivered nothing

Found by the tester of outside systems, a model, on real programs.

**How it showed.** `http://user:password@host/` got 401 for ever, and a host with an underscore was refused.

**Cause.** The JDK's `HttpClient` ignores a URL's user, and takes only hosts that `URI` can parse.

**Fix.** The webhook uses `HttpURLConnection`, as the cluster's client does, and sends the user and password by basic authentication.

**Cost.** Each delivery takes a thread, and may take a new connection.

**Test.** `WebhookTest`.
