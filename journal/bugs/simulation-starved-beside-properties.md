# A story of the simulation timed out beside the property tests

Found by a run of all tests.

**How it showed.** The 2,000 seeds of the story with zones passed, but only after their limit of ten minutes.

**Cause.** They shared the cores with seven JVMs of property tests, and with two other modules.

**Fix.** `.ci/run` plays the 2,000 seeds of each story after the other tests. The seeds and the limit are the same.
