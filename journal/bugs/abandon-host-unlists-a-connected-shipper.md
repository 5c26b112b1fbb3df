# `abandon --host` took a connected shipper off the list

Found by the tester of `operator`, a model.

**How it showed.** A host was abandoned in one run while its shipper was connected. Later runs did not wait for it, so once that shipper died they could end `never-held` without its history.

**Cause.** Abandoning always forgot the host, and a shipper registered again only after losing the cluster.

**Fix.** A connected spool stays on the list. A shipper's view now says whether it is listed, and it registers again if not.

**Cost.** A host that is abandoned within 6 s of falling silent stays on the list, and needs a `forget`.

**Tests.** `HostIdentityTest.abandoningAReplacedHostSparesItsSuccessor`, `ForgottenHostTest.aShipperThatIsForgottenWhileConnectedRegistersAgain`.
