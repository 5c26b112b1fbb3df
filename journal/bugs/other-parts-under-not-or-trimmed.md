# A term with the wrong number of key parts matched under `NOT`, or passed after a trim

Left open by [the fix for flags of another shape](keyed-flag-watched-without-key.md).

**How it showed.** `NOT leader[shard-1,$x]@b` matched although `b` had raised only keys of one part. A watch that came after its flag's keys were trimmed ended `never-held` with the wrong number, and could get the gap with the right one.

**Cause.** The gap stopped no matcher. And a base noted the numbers of parts only for the watches that it knew.

**Fix.** A watch takes no turns while such a `NOT` term's processes have set only keys with other numbers. A base keeps the numbers of parts of every keyed flag of each history, in place of a note for each term.

**A second fix.** A match that was found before any key had been read was still reported, and the gap came later. Such a match is now held back until some process sets a key with the term's number of parts, or the run is whole. A flag that never had a key is false whatever its shape, so the match then stands.

We had first rejected waiting, since a right watch whose flag is never raised would trim nothing. But only a watch that has a match needs to wait. Declaring the number of parts would need a new call in every probe, and would leave today's programs exposed.

**Cost.** A right watch whose flag is never raised reports its matches only at the finish. Trimming waits with the watch, as for a misspelt flag. Making a base looks at each raised key's text. Keys that 0.4.0 trimmed are unknown.

**Tests.** `ShapesTest` and `TrimmedPartsTest`. `aMatchUnderNotIsAGapIfTheFirstKeyHasOtherParts` was expected to fail.
