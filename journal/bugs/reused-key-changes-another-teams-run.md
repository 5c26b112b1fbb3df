# A reused request key changed another project's run

Found by the tester of the guards, a model, on real nodes.

**How it showed.** A team started a run with a spread of 8, and then, under the same `Idempotency-Key`, one whose name another team had. That team's run went to 8 shares.

**Cause.** A remembered outcome covered any request with that key. The start passed for a success, and the spread was raised by a command of its own.

**Fix.** A key now covers one method, path, query and project.

**Cost.** A request that is repeated across the upgrade counts as new.

**Test.** `AccessTest.aKeyThatIsUsedAgainDoesNotReachAnotherProjectsRun`.
