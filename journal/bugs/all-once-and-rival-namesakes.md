# `ALL ONCE` gave up on namesakes, and its gap did not say why

Found by reading `OnceCut`, and then reproduced.

**How it shows.** Under `busy@a AND busy@b AND ALL ONCE ready@worker*`, two workers share a name. One's rise follows the first interval of `a`, and the other's that of `b`.
A later interval of `a` matches, but is not reported, if a third worker rises last. The watch had the gap `some candidates could not be checked`, whose advice was to mend other gaps, of which there were none.

**Cause.** Either rise will do for the name, and each rules out another head. The elimination can drop a head only if no match has it.

**Not mended.** Each choice of a rise for each name can have its own earliest match, so the search branches, and the matches may have no least. A pending instance has one place for each part, and one thing
to wait for. `AT LEAST n ONCE` beside several processes is refused for the same reason, but namesakes are not known when a watch is added. The gap now names the cause and two ways round it.

**Tests.** `AllOnceTest`. Its test of the match is expected to fail.
