# verify refuted a proof that numbered holds in two ways

Found by the tester of the watch language, a model.

**How it showed.** A right detection of `AT LEAST 3 HOLDS lock[*]@* AND AT LEAST 2 HOLDS lock[$k]@*` was refuted.

**Cause.** Each entry was checked by the numbering of the first term that fitted it.

**Fix.** An entry may have the number that any fitting term gives it.

**Cost.** In such a watch, `verify` would accept one hold under both its numbers as two.

**Test.** `HoldsTest.aProofThatNumbersHoldsInBothWaysIsVerified`.
