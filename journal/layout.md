# Folders and packages

**Problem.** `cluster/node` and `detect/verify` used `command/api`, which uses `cluster/wire`, which uses `detect/model`, so arrows between the top folders ran both ways.
The history format sat among the probe's internals, where 36 outside files reached it. `match` had 106 files, `store` 61 and `raft` 52.

| question | options | choice |
| --- | --- | --- |
| where the API goes | below `cluster/` alone, which leaves `verify` above it and `wire` below; or a new bottom folder | `common/`, with `model`, `wire`, `api` and `report`, which the server also uses |
| the JUnit extension, which embeds a node | move it above `cluster/` | it stays beside the adapters, where users look for it, as the one exception |
| the store's sessions and upkeep | packages of their own | they stay with `Store`. They reach through its fields, which would have become public, and `upkeep` used its parent nine times |

The moves were made by a program on the compiler's syntax trees, which made public only what another package uses. That is 869 declarations, the price of the division.

`store` and `raft` came out with no cycle. `match` did not: `WatchContext` knows `Origin`, `Proof` and `TrackedIntervals`, and every matcher knows it, and `VariableMatcher` makes the
`QuotaDecider` that uses its `Join`. Cutting those needs more than a move, and the engine is about to be rebuilt, so the architecture test lists today's arrows and no new one can be added unseen.
