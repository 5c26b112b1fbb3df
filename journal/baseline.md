# The baseline

Commit `96b6c8e` is the first design, end to end: `vector` stamps by default, three nodes and
the standard load. Later versions are timed against it with `soak`.

```sh
./cutwatch soak --stamps vector --rate 250000 --seconds 20 --seed 1 --json
```

These figures were taken on `7cf69fe`, an ancestor with the same workload, before some tuning of the
checker. [Stamps](stamps.md) has the runs of `96b6c8e` itself, alternated with later
code. One quiet machine of 32 cores, 600 JVMs, seeds 1, 2 and 3:

| field | measured | target |
| --- | --- | --- |
| `messages_per_s` | 251,304; 251,188; 250,978 | 1,500,000 |
| missed, false alarms, wrong verdicts, of 1,202 plants | 0 in each run | 0 |
| `messages_per_core_s` | 21,379; 19,520; 18,863 | 750,000 |
| `delay_p50_ms` | 47; 43; 43 | 25 |
| `delay_p99_ms` | 459; 571; 1,274 | 100 |
| `stamp_bytes` | 613; 609; 616 | 16 |
| `traffic_share` | 4.38; 4.36; 4.41 | 0.25 |
| disk, bytes a message | 81 | 6 |

250,000 messages a second is the highest rate tried that it held. In single runs at `9a6294b`, it stayed
about 4.7 s behind at 500,000, and at 1.5 million it found no plant inside the window.

Two things to know when comparing:

- The probe and the checker were written for both kinds of stamp from the start, since both write the
  same records. So this commit already has an untuned `direct`, as an option.
- Its `soak` prints a stack trace as it cleans up, and leaves its temporary directory. The figures are
  not affected.
