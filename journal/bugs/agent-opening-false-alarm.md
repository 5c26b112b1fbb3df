# The agent missed the opening and the refusal of a connection

**How it showed.** A process that acted on an accept, a connect or a refusal, with no byte read, was a false alarm.

**Cause.** Only reads, writes and closes had hooks.

**Fix.** The client's stamp from just before its connect goes to the accept, and the server's from just before its listen
goes to the connect. If one has not come when a flag changes or another peer is written to, that is a doubt. So is a
refusal.

**Cost.** [Short connections](../agent.md#what-stands-in-the-way) pay for two more notices. Once a process has had to
wait for such a notice, its restart begins with a doubt.

**Test.** `TransportsIT`, with its tokens `listen`, `connect`, `after-listen` and `refusal`, and `TrueOrderTest`.
