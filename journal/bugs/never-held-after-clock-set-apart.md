# A clock that was set left its breach without meeting another

Found by the tester of the record, a model.

**How it showed.** One host's clock was set forward by 2 s while the other's shipper was down, or reached other timekeepers. An overlap of 0.5 s came 15 s later, and `WITHIN 0ms` ended `never-held`.

**Cause.** A breach ended after 3 s of answers with no finding, and an answer that met no other host counted as one. The references from before the setting then passed the check at the finish.

**Fix.** A clock that is set after it has met another stays in its breach until an answer shows another host and no difference. A run's only host is as before.

**Cost.** If the clock of the last host that is left is set, the breach lasted until another host came, which [stopped trimming](clock-step-stops-trimming.md) and has been mended. It still lasts, and holds back trimming, while another host's shipper is away.

**Replaced later.** Agreement with any one host would do, so two clocks that were set alike [ended the breach while a third was away](breach-ends-while-a-host-is-away.md).

**Test.** `AbsentClocksTest`.
