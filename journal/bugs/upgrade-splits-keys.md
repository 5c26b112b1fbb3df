# The probes of 0.4.0 and later ones spell some keys differently

Found by the tester of the fixes to the probes, a model. No release has it.

**How it showed.** An old and a new probe held one key, of 1,027 bytes with a comma, at one moment, and the run ended `never-held`.

**Cause.** 0.4.0 cuts the whole key, and later probes [each part](binary-or-long-key-part-gives-wrong-verdicts.md). [Keys of bytes](python-bytes-key-is-its-repr.md) changed too.

**Still open.** There is an [upgrade step](../../docs/deploying.md#upgrading), which is no fix.

**Rejected.** Keeping the old spelling: it is the one that damages the parts, and a probe does not know whether a watch takes the key apart. Undoing the change: the old bug gives wrong verdicts in every such run, and this one only in a run that mixes releases.

**Left to try.** The checker could give a gap for a cut key of a history before version 4, in a run that also has later ones.

**Test.** `test_a_long_key_with_parts_meets_that_of_an_earlier_probe`, which is expected to fail.
