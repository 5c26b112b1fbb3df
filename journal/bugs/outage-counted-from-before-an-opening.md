# A late watch counted an outage from before its process opened

Found by `RetentionTest.norDoTheyWithOutages`, at seed 486.

**How it showed.** `NOT lock[17]@b FOR 60us` was added after a trim. Process `b` opened later, and raised the flag after 20 µs. The watch reported a match.

**Cause.** A keyed flag may have been up in trimmed history, so such a watch counts the end of that history as one more start.
But openings count only while no interval has a start. The extra start therefore replaced the first opening, even if it was earlier.

**Fix.** If every interval holds from its opening, `FOR` counts from the later of the first opening and the end of the trimmed history (`Durations`).

**Tests.** That seed failed before, and passes now.
