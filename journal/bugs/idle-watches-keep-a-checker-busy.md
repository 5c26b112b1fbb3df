# Thousands of idle watches keep a checker busy for ever

Found by a model, while it weighed the heap of 2,000 `AT LEAST` watches in a checker with little memory. It was not shown on a real node.

**How it showed.** With no input left, the checker still had more to do at once after ten minutes.

**Cause.** An idle watch has a turn now and then. When those turns cost more than one step allows, some were always left over, and counted as a backlog.

**Fix.** A turn that is left over counts only if its watch has asked for it, or something has happened since its last.

**Cost.** A checker can be level while some idle watches still await their turns. Any cost in time was not measured.

**Test.** `CostlyWatchesTest.thousandsOfIdleWatchesLeaveTheCheckerLevel`.
