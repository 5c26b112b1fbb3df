# A breach ended while a host was away

Found by testers, who were models.

**How it showed.** One host's clock was 400 ms behind, and its shipper was killed. The other host found the difference once, against the first one's
last reading, and ended the breach 3 s later. The nodes then restarted, and the killed shipper returned. A real overlap ended `never-held`, and
two intervals that were 250 ms apart were detected. Two clocks that were set alike while a third was away gave the same, and so did a restart of a set
clock's shipper.

**Cause.** A breach ended when the clocks that were being compared agreed, and was then taken to have ended for those that were not.

**Fix.** A shipper says since when no comparison has covered its clock, before it ships anything of that time. The ledger lengthens any breach that
touches such an absence to the whole of it. A new shipper counts from the start of the host's oldest process, and the ledger moves that up to the clock's
last report. So that this is recent, a clock that has met another reports once a minute.

| rule | outcome |
| --- | --- |
| End a breach only once every awaited clock has agreed | Not chosen. It needs rounds of questions, holds up the hosts that are present, and misses a host whose shipper has never reported |
| Have the timekeeper go on comparing with absent hosts' last readings | Not chosen. A timekeeper forgets when it restarts, and the allowance for drift swallows 400 ms in about an hour |
| Lengthen the breach when the host returns | Chosen. Nothing of an absent host can be judged before then, since nothing of it has been shipped |

That replaced the rule by which a set clock waited to agree with another. The ledger keeps its half only to replay logs of version 8. That rule had also
hidden a second fault: a jump was allowed for only when reckoning from the host that was set, so a `WITHIN 60s` from a host that had since gone could match
across it. A comparison now allows for the jumps of both hosts.

**Cost.** One entry in the ledger for each host and run after each absence of over 4 s, and one a minute. A shipper that restarts within a minute of a breach
lengthens it.

**Tests.** `AbsentClocksTest` and `RandomClockFaultsTest` join the real watches, timekeepers and ledger. Also
`ClockRulesTest.aBreachCoversTheWholeOfAnAbsenceThatItTouches` and `DifferingClocksTest.aJumpOfEitherHostLiesBetweenTheirTimes`.
