# A change was made whose body came after the revocation

Found by the tester of the record, a model.

**How it showed.** A credential sent the headers of `POST /api/finish`, was revoked, and then sent the body. The run was
finished.

**Cause.** The credential was checked only when the headers came.

**Fix.** Once a change's body has come, the node catches up and checks the credential again.

**Cost.** One more commit for each change that has a body and an issued credential. A change whose body is there before
the revocation may still be committed just after it.

**Tests.** `AccessTest.aChangeWhoseBodyComesAfterTheRevocationIsRefused`.
