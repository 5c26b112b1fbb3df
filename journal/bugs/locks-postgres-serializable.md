# A serializable database made a correct service incomplete

Found by the tester of the use with outside programs, a model.

**How it showed.** PostgreSQL refused 241 statements in 1,800 turns.

**Cause.** `PostgresStamps` inherited the database's isolation level.

**Fix.** Each call is a transaction of its own at `READ COMMITTED`.

**Cost.** A call takes two round trips, not one.

**Test.** `RealServersTest.stampsTakeNoPartInTheConflictsOfASerializableDatabase`.
