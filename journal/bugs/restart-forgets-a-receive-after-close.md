# A restart forgot a receive that came after the close

Found by the tester of the clients' newest fixes, a model.

**How it showed.** A relay closed its probe, received a token, saved it and exited. Restarted, it passed the token on, and the handover was a false alarm.

**Cause.** A late receive spoiled the clock only in memory, so the successor's stamps were sound again. With `direct` stamps the gap for a late change had covered that, until it was [taken to hide no receive](flag-changes-after-close-vanish.md).

**Fix.** A late receive marks the spool, in Java and Python. The next probe to continue the history records a DAMAGE, as it does for a predecessor that it cannot see.

**Not taken.** A gap at once: a run in which nothing follows the late receive would be incomplete for no reason.

**Cost.** A run with such a receive and a restart cannot end `never-held`, and what follows the restart has a gap in its past. Spool 2 has one more field.

**Test.** `UnrecordedChangesTest.aReceiveAfterTheCloseIsDamageInTheNextLife`, and `test_a_receive_after_the_close_is_damage_in_the_next_life`.
