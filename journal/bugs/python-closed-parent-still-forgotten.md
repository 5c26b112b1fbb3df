# A forked child's own probe can still miss what its closed parent had heard

Found by the tester of the clients' newest fixes, a model. **Open:** no fix has been tried. Each gives a false alarm with no gap.

| trigger | cause | likely fix |
| --- | --- | --- |
| Several processes open a run's first probes at once | A run is told from a namesake by the time of its `name` file, which each of them replaces | Create that file once |
| The parent receives after its close | `forebears.note_close` keeps the stamp of the moment of the close | Ask the closed probe when the child opens |

**Tests.** The two with `expectedFailure` in `test_probe.py`.
