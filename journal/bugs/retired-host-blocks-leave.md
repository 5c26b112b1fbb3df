# A named host with no shipper kept a dead node from leaving

It was a known issue.

**How it showed.** A run named a host, whose shipper delivered everything and retired. The leave of a dead node was then
refused, as if that host's last seconds might be on it.

**Cause.** A run keeps a place for a named host until its finish. The leave took that place for a silent shipper.

**Fix.** An empty place need not report: a retired shipper has listed all that it sent, and the next must register before
it ships. The command that ends a leave says so, and one in an older log keeps its outcome.

The shipper of `check --cluster` does not register, so at first every host of a run with `--only-these-hosts` still had to
report. Every release names that shipper's host `trace-` and more, and nothing else tells a released one from an absent
host. So only such a name must now report without having registered.

**Still open.** A user may give a host such a name too, as in `trace-db`. While it has never had a shipper, it holds up such a
leave. `HandoverRulesTest.aUsersHostThatIsNamedLikeOneNeedNot` is expected to fail.

**Cost.** A field in the ledger's command.

**Tests.** `OperatorSurprisesTest.aNamedHostThatHasRetiredHoldsUpNoLeave` and
`HandoverRulesTest.aNamedHostMustReportOnlyWhileItMayHaveAShipper`, with
`theHostOfAPlayedTraceMustReportThoughItNeverRegisters`.
