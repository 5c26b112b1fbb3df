# Bytes behind a hole counted as trimmed while a node was silent

Found by a model that read the code.

**How it showed.** With an abandoned history and a silent node, `status` counted all that followed a hole as trimmed. The silent node might have filled the hole, and no store had dropped anything.

**Cause.** Three places each asked the nodes what remains of a history, and this one took silence for absence.

**Fix.** All of them, and leaves, use `RemainsSurvey`, which has no answer for the whole cluster while a node is silent.

**Cost.** While a node is silent, the count also leaves out what was trimmed behind a hole earlier.

**Test.** `TrimmingsTest.bytesBehindAHoleCountAsTrimmedOnlyOnceNoNodeCanFillIt`.
