# A program under libfaketime ended `never-held` over a real overlap

A known issue of 0.5.0.

**How it showed.** libfaketime moved one program's clock by an hour, and not its shipper's. Its interval overlapped another's, and `WITHIN 0ms` ended `never-held`.

**Cause.** Only the shipper's clock was checked, and a program was taken to read the same.

**Fix.** The shipper holds each history to its own clock. A finding makes the whole run a breach, with a jump of any size on that host. That lasts, so
a pause of either side must never cause one. Each test therefore has a bound that holds however long anybody waits:

| the program's clock is | the proof |
| --- | --- |
| behind at the history's start | Its time of creation is before the kernel's date of its lock, which is made first |
| ahead at the start | That time is over 2 s after the birth of its main file, which is made next |
| ahead later | A record has a time that has yet to come |
| behind later, or stands still | The clock was read after the shipper's last look, as the spool's field `timing` shows, for a record that is older than that look. This must happen twice, since a seal looks the same once |

The main file's birth would not do for the first test: a probe reads the clock before it makes that file, and a busy machine can pause it in between.
The files' dates are used only if they agree with the shipper's own clock, so a shipper that is faked alike accuses nobody.

**What is left.** [The manual](../../docs/clocks.md#limits) has the limits. A restart that is faked while no shipper runs leaves the same spool as one that
really ran at those times, unless they have yet to come.

**Tests.** `FakedClockIT.aClockThatLibfaketimeShowsToOneProgramIsAGap`, in place of one that was expected to fail and wanted a detection, and `ProgramClockTest`.
