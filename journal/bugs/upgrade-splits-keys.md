# The probes of 0.4.0 and later ones spell some keys differently

Found by the tester of the fixes to the probes, a model. No release has it.

**How it showed.** An old and a new probe held one key, of 1,027 bytes with a comma, at one moment, and the run ended `never-held`.

**Cause.** 0.4.0 cuts the whole key, and later probes [each part](binary-or-long-key-part-gives-wrong-verdicts.md). [Keys of bytes](python-bytes-key-is-its-repr.md) changed too.

**Fix.** The checker knows such a key by its form, in a history that began before version 4 (`KeySpelling`). The run then has a gap if any history began later, or has restarted. A prelude keeps the version and that finding. At first it knew only Go's bytes and Python's `bytes` and `bytearray`. The tester of the clients showed the same `never-held` with Java's arrays and buffers, so it now knows those, and Python's `memoryview`.

**Rejected.** Keeping the old spelling: it is the one that damages the parts, and a probe does not know whether a watch takes the key apart. Undoing the change: the old bug gives wrong verdicts in every such run, and this one only in a run that mixes releases.

**Cost.** A RESTART does not say which release wrote it, so a run of old probes alone gets the gap too, if it has such a key and a restart. A key that only looks like printed bytes, such as `[17]`, counts too. The gap is of the whole run, whichever flag has the key. Keys that 0.4.0 itself has trimmed are not seen.

**Tests.** `OldKeysTest` and `TrimmedOldKeysTest`. The match is still missed, so `anOldSpellingMeetsTodays` is expected to fail. Python's `test_any_other_had_a_spelling_by_which_the_checker_knows_it` holds the old spelling to that form.
`norAmongOldProbesThatRestart` shows the needless gap, and is expected to fail too.
