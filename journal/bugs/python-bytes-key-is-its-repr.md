# A key of bytes was recorded as its `repr`

Found by the tester of users' tasks, a model.

**Showed as** `never-held` for a payment that one worker marked as `"pay-7"` and another as `b"pay-7"`.

**Cause.** Python called `str()` on the bytes. Go's `KeyOf` likewise printed a `[]byte` as a list of numbers, and Java's
`Key.of` a `byte[]` as its identity hash.

**Fix.** In all three, bytes stand for their text in UTF-8, and a byte that is not UTF-8 for the lone surrogate that the
format gives it.

**Cost.** A watch that spelled out `b'…'` must drop it.

**Tests.** `test_bytes_are_the_same_key_as_their_text`, `TestBytesAreTheSamePartAsTheirString` and
`KeyPartsTest.bytesStandForTheirContent`.
