# Two reports of a finished run gave one interval different ends

Seen once before this release, and reproduced by a model while it made the audit strict again.

**How it showed.** A run had finished, but a host was still awaited. Each report gave an open interval the end that its history had reached by then.

**Cause.** `FinalOverlaps` looked up ends as soon as the run had finished, though history could still arrive.

**Fix.** Until the run is settled, a report adds ends only if each of those intervals ended by itself. Otherwise it gives the detection as it was made.

**Cost.** The wall-clock verdict of an open interval waits for the run's last host and watch. A report that looks up ends asks once more for the run's state.

**Test.** `FinalOverlapsTest`. The audit's judge also demands that all reports add the same ends.
