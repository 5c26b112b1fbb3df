# Java and Python stored one key as two

Found by the tester of `probes`, a model.

**Showed as** a false `never-held` for a key with a combining mark that is new in Unicode 14.

**Cause.** Each probe normalised with its runtime's tables.

**Fix.** Both use the NFC of Unicode 13, which Java 17 and Python 3.10 have. Normalisation of assigned characters never changes, so they normalise only the stretches of characters that Unicode 13 had, and leave the rest.
Normalising again in the checker would not do, since a newer table's reordering cannot be undone.

**Cost.** A table of ranges in each probe. Texts that are equivalent only by a later Unicode stay different.

**Test.** `PythonProbeTest.bothLanguagesNormaliseEveryCharacterAlike`.
