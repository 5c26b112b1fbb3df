# Go printed a key of named bytes as a list of numbers

Found by the tester of the clients, a model. It is a twin of [Python's bytes](python-bytes-key-is-its-repr.md).

**Showed as** `never-held` for a row that one process had as `sql.RawBytes`, and another as `[]byte`.

**Cause.** `KeyOf` knew only the type `[]byte` itself.

**Fix.** Any slice or array of bytes stands for its text. A type that prints itself, such as `net.IP`, keeps that text.

**Cost.** One look at each part's type, which was not measured.

**Test.** `TestBytesOfANamedTypeOrAnArrayAreTheSamePartToo`.
