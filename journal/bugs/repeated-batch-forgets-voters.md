# A repeated batch made a voter forget a change of voters

Found by the developer, a model, while reading Ratis's handlers.

**How it showed.** Only in a test with one real voter: a batch that arrived again, after a later entry that named new voters, brought back the old ones.

**Cause.** Ratis drops every list of voters from a batch's first index on, even if it keeps the entries. Nearby, a heartbeat's commit is applied outside the lock under which its entry was matched, so a deposed leader's batch could replace that entry in between.

**Fix.** A batch that the log holds already is passed on as a heartbeat, and acknowledged only if it is synced. A heartbeat commits only if it names an entry of its own term.

**Cost.** A follower learns of earlier terms' commits with the new leader's first entry, and not before.

**Test.** `LateMessagesTest`. For the heartbeat it checks the rule, and does not play the race.
