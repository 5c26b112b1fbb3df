# A node's heap grows with every process that a run has had

Open. Seen as a node of over 1.5 GiB under `soak --shape churning`, and looked into by a model with heap dumps, on one node.

| load | heap | outcome |
| --- | --- | --- |
| `--shape churning --scale 4 --rate 200000 --seconds 490`: about 60,000 histories | 1 GiB | All answers right, and 1,261 MiB resident at most. 546 MiB were live at 42,000 histories |
| `--shape churning --rate 100000 --seconds 600`: about 18,000 histories | 320 MiB | The node ran out of heap as the run finished, with no dump |
| 300,000 messages a second, and the node killed for 7 minutes | 320 MiB | All answers right, caught up within a minute, and 521 MiB resident at most |

**Cause.** A checker keeps a `Timeline` for each history, ended or not, with its peers and its windows. The 4 KiB that a run is charged for each process
shrinks its caches to match, but nothing bounds the sum: with 1 GiB the charge passes the whole account at about 130,000 histories.
`OverlapCollector` was a suspect, and was not among the large items of any dump.

**Not tried.** Moving ended timelines to the scratch file. There is no test.
