# The breach of a lone clock ended too early once its host had retired

Found by the tester of the last fixes, a model. It was caused by [an earlier fix](clock-step-stops-trimming.md).

**How it showed.** A host's clock was set by 2 s while another host's shipper was down and had yet to report its clock. The first host retired, and the timekeeper
restarted. A real overlap ended `never-held`, and two holds that were apart were detected.

**Cause.** The breach of a lone clock ends only until another clock comes. When its host retired, that early end became final.

**Fix.** It then lasts until the retirement.

**Cost.** Timed matches from between the setting and the retirement can be gaps.

**Test.** `ClockRulesTest.theBreachOfALoneClockLastsUntilItsHostRetired`.
