# A term with the wrong number of key parts matched under `NOT`, or passed after a trim

Left open by [the fix for flags of another shape](keyed-flag-watched-without-key.md).

**How it showed.** `NOT leader[shard-1,$x]@b` matched although `b` had raised only keys of one part. A watch that came after its flag's keys were trimmed ended `never-held` with the wrong number, and could get the gap with the right one.

**Cause.** The gap stopped no matcher. And a base noted the numbers of parts only for the watches that it knew.

**Fix.** A watch takes no turns while such a `NOT` term's processes have set only keys with other numbers. A base keeps the numbers of parts of every keyed flag of each history, in place of a note for each term.

**Not taken.** Waiting for the first key. A right watch whose `NOT` flag is never raised would then report nothing until the finish, and trim nothing. So a match that is found before any key has been read is still reported, and the gap then stands beside it. Until that key, the right and the wrong watch have the same records, so a gap in place of the match would also hide every match of a right watch whose flag is never raised.

**Cost.** Trimming waits with the watch, as for a misspelt flag. Making a base looks at each raised key's text. Keys that 0.4.0 trimmed are unknown.

**Tests.** `ShapesTest` and `TrimmedPartsTest`. `aTermWithNotHoldsWhileItsFlagHasHadNoKey` and `itDoesNotIfTheFirstKeyWillHaveOtherParts` are the two runs, and the second is expected to fail.
