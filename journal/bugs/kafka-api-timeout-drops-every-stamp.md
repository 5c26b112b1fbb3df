# A short `default.api.timeout.ms` dropped every handover's stamp

Found by the tester of `adapters`, a model.

**How it showed.** With 15 s, each clean handover was a false alarm.

**Cause.** An admin client refuses a value below `request.timeout.ms`, which a consumer takes.

**Fix.** Neither setting is passed on.

**Test.** `PartitionOwnershipTest.aShortApiTimeoutKeepsTheStamps`.
