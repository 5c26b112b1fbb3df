# The manual's recipe for databases misled in both directions

Found by a tester, a model, who followed it on PostgreSQL.

**How it showed.** The manual said to store a stamp with the value, and to accept it on reading. For a lock that is wrong twice over. A rollback releases the lock and takes the stamp back, so a correct service raised false alarms.
And code that forgot `FOR UPDATE` still read the row's stamp, which ordered what no lock did.

**Fix.** [The manual](../../docs/probe.md#stamps-in-a-database) now tells a value that is a message from a lock. A lock's stamp goes to a table of its own, on a connection that commits at once, and only the code that takes the lock touches it.

Both recipes were tried once on PostgreSQL 15, with four Python processes, 20 rows and 150 transactions each:

| program | stamp in the row | stamp apart |
| --- | --- | --- |
| correct, with one transaction in five rolled back | **56 false alarms** | never held |
| one process forgets `FOR UPDATE`, and no two overlap in real time | **never held** | 60 detections |

**Cost.** A second connection, and two more statements for each lock. The build has no test of this, since the product did not change.
