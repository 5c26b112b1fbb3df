# A trim that a restore had taken back returned at the next start

Suspected by a model that read the code, and shown by a developer, a model, with a store that is stepped by hand.

**How it showed.** A store [took a trim back](restored-trim-hides-a-hole.md), filled the hole and restarted. It then freed those bytes again, and went on saying that it had them.

**Cause.** The trim was taken back in memory only. A store frees bytes as soon as it starts, by its file of starts, before its ledger can correct that.
And the index of its segments keeps freed bytes, which is harmless only while they count as trimmed.

**Fix.** The file is written again, and the index is made afresh.

**Cost.** One small write and a read of the segments' directories, for each run whose trim is taken back.

**Tests.** `LostRunsTest.whatHasFilledThatHoleOutlastsARestart` and `bytesThatAreBeingFreedAsATrimIsTakenBackAreAHoleToo`.
