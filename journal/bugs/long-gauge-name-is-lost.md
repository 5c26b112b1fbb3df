# A gauge with a name of over 1,016 bytes was never found

Found by the tester of the suspects, a model.

**Showed as** `incomplete`, with "no process has declared the gauge".

**Cause.** The probes appended ` (gauge)` and then cut the result to 1,024 bytes. The checker looked for the uncut name.

**Fix.** They cut the name first, and the suffix does not count towards the limit.

**The case's script is stale.** Its `a` exits while `b` is still writing, and [a gauge now has no value after an exit](gauge-keeps-value-after-exit.md). So its second watch is rightly detected, in the control too. With `b` lowering its flag and telling `a` first, the script passes on the real programs.

**Cost.** History version 4.

**Tests.** `KeyPartsTest.aGaugesNameMayBeAsLongAsAFlags` and `SameBytesTest`.
