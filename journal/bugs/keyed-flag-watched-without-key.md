# A watch on a flag of another shape passed

Found by the tester of users' first attempts, a model.

**How it showed.** `leader@$a AND leader@$b WHILE ALIVE` ended `never-held` on a program that raises only `leader[shard]`.

**Cause.** A flag counted as declared by its name alone.

**Fix.** A FLAG record now says whether the name was declared with keys, in all three probes, and a base's prelude keeps that. A term whose shape nobody declared waits and ends `incomplete`, as a misspelt one does. A live term whose processes raised keys, but none with its number of parts, gets a gap too.

**Tried and failed.** Inferring the shape from the raises needs no change of the format. But a program that declares both shapes and raises one then got a needless gap, and lost its matches under `NOT`. The properties showed that at once.

**Cost.** A name that is declared in both shapes has two records. Histories of earlier probes have no shapes, so their flags still count as declared in both. A `NOT` term with the wrong number of parts is true, and can match.

**Test.** `ShapesTest`, and the vectors in `docs/formats.md`.
