# A damaged piece of the cache was never replaced

Found by a reader of the code, a model.

**How it showed.** In a test, bytes whose cached piece had failed its checksum were fetched again, but not kept. No wrong byte was served.

**Cause.** The piece stayed in the index of `FetchedBytes`, so the new copy looked like a repeat. Each later read went to another store.

**Fix.** A piece that cannot be read leaves the index. It costs nothing.

**Test.** `FetchedBytesTest.damagedBytesAreKeptAnewOnceTheyAreFetchedAgain`.
