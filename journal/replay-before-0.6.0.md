# Playing the known cases before 0.6.0

The data path had been redesigned since 0.5.0, and the reproductions of earlier bugs had not been played on it as a whole. A tester, a model that wrote
none of the code, played them on four cores of a busy virtual machine, up to seven at a time. So a missed limit on time says little, unless it is said to be on cores of its own.

**No play gave a wrong answer that the manual does not list. One regression was found, in delay, and is mended.**

## An upgrade from 0.5.0

It followed the changelog. Three nodes and three shippers had five runs of ten watches: two finished and three live, three with a retention, one spread, with both kinds of stamp.
Java and Python probes of 0.5.0 ran on through the upgrade, and were then replaced host by host. A node was wiped afterwards. The driver knew each planted match, including
some with intervals and `TWICE` holds from before the upgrade. It compared reports, exports of both releases and what `notify` delivered, and added watches to the old runs.

| to | plays | old shippers stopped by | result |
| --- | --- | --- | --- |
| `21490f1a` | 2 | SIGKILL first; SIGTERM after the nodes | every plant, no false alarm, no gap |
| `a0545b3c` | 1 | SIGKILL | the same |
| `200fd208` | 2 | each way | the same |
| `7603eaa5` | 1 | SIGKILL | the same |

The driver failed the first two plays for three things that it was then taught to allow: an incident's `summary` is worded differently, a final report closes intervals that were open,
and `verify` exits with 3 in a run with a retention. There a trimmed first hold of `TWICE`, or a detection without evidence, is `unproven`: 6 to 34% of such a run's detections, under retentions of 3 and 5 s.

## The cases

| set | build | played | right |
| --- | --- | --- | --- |
| small files | `21490f1a`, and again `200fd208` and `7603eaa5` | 25 | 25 |
| small live programs | the same three | 7 | 7 |
| earlier bugs, without the loads | `21490f1a` | 205 | 199 |
| earlier bugs under load | `a0545b3c` | 5 of 6; one needs seven cores | 4 |
| the three on hosts' clocks and signals, five times each | `a0545b3c` | 15 | 15 |
| those on probes, restarts and operators, after ids came to be claimed | `63e0a85d` | 33 | 33 |
| a wide `ALL NOT ... FOR`, over 300 to 2,000 workers | `a0545b3c`; once each `200fd208` and `7603eaa5` | 7 | 7, with 38 of 38 plants each |
| the live page in Chromium, against the command's status | `a0545b3c` | 6 | 6 |

| the seven that failed | kind | what was found |
| --- | --- | --- |
| one node is 80 ms away | **regression**, [mended](bugs/far-node-becomes-the-relay.md) | The median delay was 125 and 108 ms, against 19 ms in 0.5.0. On `200fd208` it is 51 ms, and 45 ms with no fault. |
| the leader cannot call out | few cores | 1.6 s. With four cores of its own it passed: at most 0.35 s in 101 trials. |
| the leader cannot be called | few cores | 2.4 s. With four cores it passed its limit of 1.5 s, but at least five of 96 trials took 1.1 to 1.4 s, and the promise is 1 s. |
| `AT LEAST 2` behind four million hand-offs | slow, as in 0.5.0 | 36 and 41 s on four cores of its own, and 32 s in 0.5.0. It now has a row in the known issues. |
| a match of healthy hosts after a third is lost | [a listed limit](bugs/healthy-hosts-match-missed-after-host-lost.md) | It is a gap, as in 0.5.0. |
| a gauge with a long name; a stale note of a voter | the scripts no longer fit | Both fail on 0.5.0 too. |

## Files as people save them

A watches file, a trace and the agent's rules were written again in 105 ways, such as with other encodings, line ends and spellings. None was misread or caused a crash.
Twenty-nine were refused, each with a message that gives the line. The live page [listed a process twice](bugs/headline-lists-a-process-twice.md), which is mended.

## The audit

[Its page](../docs/audit.md#results) has the counts, and the plays at the full rate. A play took one to six minutes on shared cores, so 169 of the 215 scenarios were not played.
After the upgrades, the small ones were taken in a random order. The numbers are the longest delays in seconds.

| `a0545b3c`, shared cores, `direct` stamps | plays |
| --- | --- |
| passed | `trimmed-upgrade-live` 0.6, `trimmed-repair-wiped` 0.7, `node-cut-off` 0.3, `stand-in-leaves` 0.8, `disk-full` 0.5, `garbage` 0.5, `paying-all-killed` 0.4, `varied-shipper-killed` 0.7, `trimmed-link-broken` 1.0, `leader-far` 0.8, `skewed-node-paused` 0.3 |
| late | `upgrade-mixed` 3.2, `upgrade-live` 5.7, `upgrade-finished` 3.3, `spread-upgrade-live` 1.2, `retained-upgrade-live` 1.1, `trimmed-damaged-stamps` 8.7, `damaged-host-lost` 1.0, `trimmed-node-wiped` 3.5, `varied-spread-node-killed` 17.9, `varied-trimmed-node-paused` 3.8, `trimmed-repair-all-killed` 4.7, `spread-long-pause` 1.2, `trimmed-host-lost` 1.5, `paying-spread-node-wiped` 2.0, `paying-trimmed-watch-added` 1.1, `repair-all-killed` 1.2, `medley` 6.6, `varied-node-paused` 11.3, `node-unreachable` 1.2, `all-disks-full` 1.5, `deaths` 4.2, `stand-in-wiped` 5.5, `varied-node-wiped` 3.9, `rearmed` 4.1, `skewed-trimmed-node-paused` 3.2 |

On `200fd208`, with four cores each, eight of the late ones were played again, and passed: `damaged-host-lost` 0.2, `paying-trimmed-watch-added` 0.3, `node-unreachable` 0.5, `stand-in-wiped` 0.2,
`trimmed-node-wiped` 0.2 and `all-disks-full` 0.1, and with `vector` stamps `trimmed-host-lost` 0.1 and `rearmed` 0.4. Cores and code both changed, so that does not say which helped.
`host-late` 0.7, `shipper-killed` 0.4 and `node-wiped` 0.3 passed there with `vector` stamps.

`host-rebooted-unheard` is expected to miss a match, and missed none, so it counts as failed. With this seed it does the same on 0.5.0. Whether its known issue can still show there was not looked into.
