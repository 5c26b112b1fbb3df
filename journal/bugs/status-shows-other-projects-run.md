# `status` advised abandoning another project's history

Found by the tester of the operator's tools, a model, on real programs.

**How it showed.** After history was lost on every node, a project's `status` named another project's run.

**Cause.** That problem belongs to a node, and was the only one that was not filtered by project.

**Fix.** It is filtered like the others, at no cost.

**Test.** `ProjectsTest.aProjectIsNotAdvisedToAbandonAnothersHistory`.
