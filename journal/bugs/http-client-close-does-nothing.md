# Closing the wrapped `HttpClient` did nothing

Found by the tester of `adapters`, a model.

**How it showed.** On JDK 25 a program left its try-with-resources, and exited with its requests unsent.

**Cause.** The five methods that JDK 21 added were not forwarded, and their defaults do nothing.

**Fix.** They are declared, and forwarded by reflection.

**Test.** `ClientShutdownTest`, which needs a JDK 21 or later beside the build's.
