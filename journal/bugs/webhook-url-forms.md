# Two common forms of webhook URL delivered nothing

Found by the tester of outside systems, a model, on real programs.

**How it showed.** `http://user:password@host/` got 401 for ever, and a host with an underscore was refused.

**Cause.** The JDK's `HttpClient` ignores a URL's user, and takes only hosts that `URI` can parse.

**Fix.** The webhook uses `HttpURLConnection`, as the cluster's client does, and sends the user and password by basic authentication.

**A bug of the fix.** The tester of these changes, a model, cut the webhook off for longer than `--timeout`. `disconnect` does not stop a connection that is being made, so deliveries that had been given up arrived later, out of order. A delivery now connects first, with a time limit, and sends only if it is still wanted.

**Cost.** Each delivery takes a thread, and may take a new connection.

**Test.** `WebhookTest`.
