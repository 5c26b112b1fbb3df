# An outage of 12 s left detections unproven for good

Found by the tester of the stores, a model, on seven real nodes.

**How it showed.** A history's three stores were down during a trim. Its detections were stored as `unproven`, and their history was trimmed.

**Cause.** The list of a run's histories left out the nodes that did not answer, so history that was out of reach passed for history that did not exist.

**Fix.** `HistoryCensus` compares the answers with all that is known to exist: the ledger's lengths, what a checker has read, and what stand-ins have behind holes. If something is missing and a node is silent, the list is unknown.
Evidence, bases, exports, `abandon`, `/api/histories` and `--roster-seen` all use it. The ledger's lengths lag by 10 s, so a result other than `verified` is also put off while two nodes are silent and not yet absent.
A trim no longer gives up on its evidence after two minutes, unless a disk is filling. A refuted detection stops it in the same way.

**Cost.** Those requests fail with 503 where they gave a short list, and trimming waits through such an outage.

**Tests.** In `EvidenceTakerTest`: `historyThatIsOutOfReachIsWaitedFor`, `aSilentNodeMakesTheListsOfARunUnknownAndNotShorter` and `aRefutedDetectionStopsTheTrim`. No test covers the rule for a disk that is filling.
