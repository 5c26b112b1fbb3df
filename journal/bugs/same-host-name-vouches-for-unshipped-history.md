# A shipper with an empty spool vouched for another of the same name

Found by the tester of `operator`, a model.

**How it showed.** A shipper was killed, a process ran on its host, and a shipper came up under the same name with another spool.
The run ended `never-held`, though that process had led together with another. Two shippers that shared a name from the start did the same.

**Cause.** The ledger knew a host only by its name, so any shipper's list confirmed it.

**Fix.** A run waits for a name together with an id of the spool (`HostId`, `RunHosts`). Each shipper adds a random id to its spool's
earlier ones, and registering moves the earlier ids' places to the new one. A spool that a release up to 0.3.0 has shipped takes the place of its bare name.

| considered | why not |
| --- | --- |
| Refuse the second shipper | The first may be gone for good, and the new machine's processes would go unwatched |
| A new id replaces the old | The old shipper may only be paused |
| One id for the life of a spool | Machines that start from one disk image would share it |
| The id as a file's content | A copy made before a process ran would vouch for it. The name holds the file's inode number and birth time |

A clone of a running machine's disk takes the original's place as it registers. The original sees that in its view, and registers under a new id.

**Not mended.** A disk that is put back block by block, while its shipper is down, looks just like one on which nothing ran since.

**Cost.** After a host is replaced with no SIGTERM, runs wait for the old spool until a user forgets or abandons it. The ledger's format and the shipper's protocol changed.

**Tests.** `HostIdentityTest`, `HostRulesTest`, and the simulation's fault `replaceHost` with the planted bug `SPOOL_KNOWN_BY_NAME`.
