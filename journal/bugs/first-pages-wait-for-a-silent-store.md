# A host's first pages waited a second for a silent store

**How it showed.** `OneBadNodeTest` failed once the simulated hosts had clocks, so it ran without. With [the timekeepers](first-pages-wait-for-each-timekeeper.md)
mended, 4 of its 45 seeds still paused 0.87 to 1.04 s longer than with no fault, against a limit of 0.8.

**Cause.** The stall was real. A host's first pages of a run wait until the ledger has its registration and the report of its clock. Such a request went
to another store only after a second. And the next turn could fall on the same store, if a link had come up meanwhile.

**Fix.** These two requests turn away after 0.3 s the first time, and always to the next link.

**Cost.** One repeat of each while commits take over 0.3 s.

**Test.** `OneBadNodeTest`, whose hosts now have clocks.

**Open.** `SilentHoldersTest` still runs without clocks. They shift its random draws, and in one world with full disks the last bytes then took over its limit of a second.
That host's clock had been reported 1.5 s before the fault, so the cause seems to lie in the turn to stand-ins. It was not traced.
