# Processes that came back under old names all but stopped trimming

Found by the tester of [the promises](../promises-after-one-log.md), a model.

**How it showed.** Jobs took their names at random from 1,000, on one host. Under a lock watch with `WHILE ALIVE` or `WITHIN`, the cut moved about 8 s in five minutes.

**Cause.** A receive can prove that a process was alive, so no cut passed the moment at which a party was last seen. For one that had restarted, that was its last death, until all had heard of the restart.
While it was down it had been given up, and its restart undid that. Some process that had been down for minutes had always just come back.

**Fix.** The end of a life no longer holds the cut once every start that the watch has yet to try is too late for that life, by as long as it takes to give a process up.
Merely ignoring a long downtime would not do: a watch that is behind may still have a start to try from the moment of that death.

**What stays.** A watch without variables, or with `ONCE`, still waits until the restart has been heard of. The first has few processes, so that soon happens.

**Test.** `ReusedNamesTest`. In `CrossingsTest`, `DeathsTest` and `RetentionTest`, a print showed the new rule passing over a life 5,475 times, and every answer agreed with the oracle.
