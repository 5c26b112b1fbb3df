# With `CUTWATCH_CREDENTIAL` exported, no local cluster came up

Found by a model that was checking the tests of the commands.

**How it showed.** `cluster up` and `demo` failed after two minutes with "is not ready", in a shell that was set up as [deploying](../../docs/deploying.md) says.

**Cause.** The nodes inherited the credential, and the command asked them with none.

**Fix.** It asks with the one that they inherit.

**Test.** `ExportedCredentialIT`.
