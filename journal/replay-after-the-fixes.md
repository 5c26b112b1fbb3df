# The known cases, played again after the fixes

All 208 cases were played once on 1878753e, six at a time, on a machine with a load average of 100 to 160. 197 were right.

| not right | why |
| --- | --- |
| `probes/threads-wait-for-each-other`, `history/healthy-hosts-match-missed-after-host-lost` | Both are listed as open. For the second, [only a gap is possible](bugs/healthy-hosts-match-missed-after-host-lost.md). |
| `leads/at-least-stalls-behind-a-backlog`, `engine/at-least-runs-out-of-heap` | `AT LEAST` is slow behind a backlog, as listed. The second gave no answer in its time, and no node ran out of heap. |
| `load/both-checkers-lost`, `load/joining-an-overload` | They time the full load, which a crowded machine cannot judge. Both are listed as slow. |
| `leads/stale-note-retracts-detections` | The script waits for a majority that [now rightly does not form](bugs/stale-note-retracts-detections.md). |
| `suspects/long-gauge-name-is-lost`, and the two `users/*-blind-after-restart` | The scripts are stale. Their pages say why: [the first](bugs/long-gauge-name-is-lost.md), and [the others](bugs/recipes-blind-after-restart.md). |
| `users/locks-forgotten-path-hidden-by-other-keys` | The script took a sentence of the manual for the old promise. |

The 140 cases of the probes, adapters, watches, guards and tools were played again on e4a56de7. Only `threads-wait-for-each-other` and the three stale scripts were not right.

Seventeen scenarios of the audit were played on 18bc0203, with `direct` stamps and `--seed 20270109`, on the same crowded machine. All passed. None was at the full rate, and none was an upgrade.

## On the code of 0.5.0

The 106 cases of the ledger, stores, verdicts, probes, adapters, isolation and surfaces were played once on 07b58a12. All but the four stale scripts were right.
`soak --scale 1 --seconds 60 --faults nodes` found all 1,202 plants and nothing else.

`LeaveOfALastCopyTest` failed once with `FLIPPED_SEGMENT`, at a load average of 170: a removal that it expects to be refused went through. Its set-up waits for a
segment, but often leaves history in the log too, and a log that was put back on purpose gave the same failure. So the copy may not have gone. A real loss was not
ruled out. A set-up that waited for an empty log often timed out, so the test is unchanged.
