# `TWICE` went wrong where a log's flag was unknown

Found by the tester of the operator's tools, a model. `RepeatedRaisesTest` shows both.

| how it showed | cause | fix |
| --- | --- | --- |
| A missing event between two matches of a `while` gave a false alarm | An unknown flag is played as false, so the next match was a second hold | Unless an event surely lowered it, the flag returns inside an empty gap, where no hold is counted |
| With a `TWICE` watch, a console's echo erased the raise that was read | A possible repeat made the whole flag unknown | It is only a gap |

**Cost.** That empty gap splits the host's other intervals, in a log that has a gap already.
