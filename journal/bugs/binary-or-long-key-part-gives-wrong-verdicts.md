# A binary or long part of a key gave wrong verdicts

Found by the tester of the spools, a model.

**Showed as** a false `never-held` for `lock[$k,write]@$a AND lock[$k,$mode]@$b`, and a false alarm for replicas that
agreed, when a part was not UTF-8 or the key had over 1,024 bytes.

**Cause.** All three probes cut the key as one text. Bad bytes became `?`, the digest landed on the last part, and the
cut dropped later commas.

**Fix.** Each part is normalised and cut by itself, so its stored form does not depend on its neighbours, and equals
that of the same text as a whole key. A key may therefore have 4,000 bytes, which keeps its record within the checker's
least read of 4 KiB. A longer one is stored as one part, and is a gap if a watch could have taken it apart.

**Rejected.** Keeping the limit of 1,024 and shortening the longest parts: a part would then fit beside `read` and not
beside `write`. Cutting every part at a lower limit: watches could no longer name keys that they can today.

**Cost.** History version 4. A key that is long or not ASCII, and has commas, is split. The least buffers for explaining
and trimming double, to 8 KiB for each history.

**Tests.** `KeyPartsTest`, and `SameBytesTest`, which plays one random script in all three languages. That also found
two departures from the format: Java used a hold's number twice within one rise, and Python gave the gap at an ending
the cause that hides receives. Both are mended.
