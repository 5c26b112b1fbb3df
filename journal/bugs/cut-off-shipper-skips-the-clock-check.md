# A shipper that was cut off went by old comparisons of its clock

Found by a tester, a model.

**How it showed.** A shipper was cut off or paused for 12 s. Meanwhile its clock was slewed, or a host with another clock came. The run finished, and
the shipper returned. In about half of the plays it shipped and listed before a timekeeper had answered: a false alarm, and a false `never-held`.

**Cause.** One comparison vouched for a clock for ever. There were three lesser causes:

- The first question after a pause carried the reading from before it.
- A timekeeper compared a returning host only with those that were present, and skipped one whose readings it could not line up.
- A host that had given its list gave no reading to a timekeeper that restarted, so a late host met nobody.

**Fix.** A comparison covers 4 s from the start of the round trip that it rests on, plus two trips on a slow link. Pages and lists wait while none does.
A returning host is compared with every reading since its own last, and waits up to 2 s for both usual timekeepers, since any store may answer first after a cut.
A host that has listed gives each new timekeeper one reading. If its shipper has stopped too, a late host meets nobody, and the ledger compares the two
hosts' last offsets from the nodes' wall clocks. That alone would do, but it takes a node's clock that was set at a reboot for a breach.

**What failed.** We tried having the list wait for a reading later than the last record. A slew of the last second still escaped, since a
timekeeper cannot tell it from a move of its own clock after the other host's last reading. So that was left out.

**Cost.** Pages now depend on a timekeeper. So a shipper dials a further store once one has been silent for a second.

**Tests.** `AbsentClocksTest`, with each kind of absence.
