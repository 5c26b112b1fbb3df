# The stamp of a body that was not yet read hid an overlap

Found by the tester of `adapters`, a model. [The body's stamp](W5-http-streamed-body.md) had caused it.

**Cause.** It was accepted as bytes arrived, and the JDK fetches ahead for `ofInputStream`.

**Fix.** For that handler it is accepted at the first read. So it is [behind a mapping](http-body-stamp-skipped-false-alarm.md), as of `ofLines`.

**Later.** [A body is accepted on arrival](../http-stamps.md#when-a-response-is-received) again, which hides no overlap in real time.

**Test.** `BodyReadersTest.anOverlapBeforeTheBodyLeavesIsDetected`.
