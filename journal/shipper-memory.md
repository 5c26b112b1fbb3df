# A shipper's resident memory

The goal is 128 MiB. With 1,800 processes and TLS a shipper took 147, with about 2 for native memory tracking. The figures are single runs on an overloaded machine,
of `soak --transport memory` with a credential and three nodes.

In MiB: mapped spools 35, heap 30, metaspace 19, the JVM's library 15, its class archive 12, and the first compiler's code 11.

| option | gain, MiB | outcome |
| --- | --- | --- |
| Past 640 spools, map only the header and the page that is being read | 14 | Kept. It costs a new mapping for each 4 KiB of those histories. If such a spool is deleted, shipping ends at that page, where the first 640 go on |
| Read those spools with system calls | 18, by reckoning | Not built. That is two calls for each spool at each tick |
| The JVM's own thresholds for the first compiler, in place of a node's low ones | 4 of code, and some of its metadata | Kept. A tick's code is still compiled within seconds |
| Leave the node's jars off the class path | up to 3.4 of heap, which the directories of all jars took | Kept |
| Make a history's paths when they are needed, and keep one entry for each | about 2 of heap, by the dump | Kept |
| `-Xshare:off` | 1, idle | Dropped |
| `-XX:ArchiveRelocationMode=0` | none: the pages only move from anonymous to mapped | Dropped |
| Trimming `malloc`'s arenas | 0.07 | Dropped |

| peak with those kept, MiB | steady | after all nodes were paused for 12 s |
| --- | --- | --- |
| `--shape cells --scale 3 --rate 300000`: 1,800 processes | 124; 118 | **128.2**, and **130** by the end of that run |
| the standard load, at about a third of its rate: 600 processes | 105 | 111 |

So with 1,800 processes, TLS and a backlog together, the goal is just **missed**.

Without TLS, on one node, `--shape cells --scale 3` ran in both builds side by side:

| | before | after |
| --- | --- | --- |
| peak while steady, MiB | 130 | 103 |
| peak after the same pause, MiB | 141 | 114 |
| cores | 0.20 | 0.22 |
