# Go's `Handler` closed connections whose request was within its limit

Found by the tester of the fixes to the probes, a model. No release has it.

**How it showed.** A handler read 16 of 100 bytes under a limit of 1 MiB, and 50 requests took 50 connections.

**Cause.** A full read of a shortened buffer was taken for a passed limit, but any caller may shorten a buffer.

**Fix.** That counts only if the limiter's caller is one of the standard readers that never shorten theirs.

**Rejected.** Trusting any status from 400 up: a handler that refuses a body by its head would still lose its connection.

**Cost.** With any other reader a passed limit is seen only by status 413. Otherwise the server drains the upload, as in 0.4.0. A 413 for another reason, after a part of a limited body was read, still closes the connection.

**Test.** `TestReadingOnlyTheHeadOfALimitedUploadKeepsItsConnection`. `TestTheUsualReadersShowThatALimitWasPassed` guards the other side.
