# `abandon --process` could give up a healthy history

Suspected by a model from the code, and then shown against a store that a test plays.

**How it showed.** A process had one history on a lost host and one on a healthy host. Both were given up for good if a read of the second failed just then,
if it was arriving as a backlog, or if it was idle after its host's clock had stepped back.

**Cause.** `HistoryHealth` took a failed read for a history with no end, and only a later sighting for news. A backlog has no sighting until its last piece.
And silence alone cannot tell a lost history from one whose shipper is restarting, or has nothing later to say.

**Fix.** A failed read makes the request fail as unavailable, which the client repeats. Growth is news too. If more than one history is left that is neither whole, arriving nor already lost,
the command names them and asks for `--history`.

**Cost.** A process that has lost two histories takes two commands.

**Test.** `LossesTest`.
