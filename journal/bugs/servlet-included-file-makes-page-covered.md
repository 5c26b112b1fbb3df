# An included file's length passed for the page's

Found by the tester of the connectors, a model.

**How it showed.** A page included a heading, flushed, and lowered a flag before the rest. It was called covered, and gave a false alarm.

**Cause.** The filter kept its own copy of the declared length, also when the container had ignored it.

**Fix.** It asks the container.

**Cost.** One more reflective call on Tomcat.

**Test.** `ServletVerdicts.aLengthThatAnIncludeDeclaresIsNotThatOfThePage`.
