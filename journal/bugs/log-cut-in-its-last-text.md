# A log that was cut inside its last event's text gave a verdict

Found by a model that read the docs of `check`.

**How it showed.** `b is now the lea` hid an overlap: `never-held`. A release that was cut short, or a key, gave a false alarm.

**Cause.** A missing final line break counted as a cut only if another event's text went on from there.

**Fix.** A cut file and a whole one can have the same bytes, so it is a gap whenever one more character would become part of a group.
The event still counts if it sets a flag, and would do the same with that character.

**Cost.** A whole log that lacks its final line break ends `incomplete`, with a message that says to add it. A match that needs a key at the very end waits for that too.

**Test.** `CutLogTest`.
