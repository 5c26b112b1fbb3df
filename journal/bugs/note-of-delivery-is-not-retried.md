# A failed note of delivery was never tried again

Suspected by a model from the code, and then shown in a test.

**How it showed.** The `delivered` file could not be written at the finish, and was still missing after the obstacle had gone. A loss of power could then bring back an old spool,
and a history that was stored whole would be reported as lost.

**Cause.** `RunShipping.noteDelivered` remembered the lengths before it had written them.

**Fix.** The note stays due until it is written, even after its spools are deleted: the write first syncs the directory, which needs no space.

**Cost.** None. The list still does not wait for the note, since it is what frees a full disk. A loss of power before the next try, or after a shipper has retired on a full disk, is still a gap.

**Test.** `PowerLossTest.aNoteOfDeliveryThatCouldNotBeWrittenIsTriedAgain`.
