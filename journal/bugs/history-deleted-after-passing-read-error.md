# A passing read error deleted every copy

Found by the tester of `storage`, a model.

**How it showed.** Reads failed with EIO for 3 s on all nodes, and each deleted its sound segments.

**Cause.** A failed read counted as damage, and a damaged file was written again without its bad blocks and deleted. The start, and merges, did the same.

**Fix.** Taking EIO for passing would have left a bad sector unrepaired for ever. So every failed read still starts a repair, but the file is only renamed (`SetAside`).
It is tried again and again, and deleted once other segments have each of its blocks (`DamagedFile`). A merge that meets damage gives up. At the start, the inputs of a merge go only if its result is sound.

**Cost.** A file whose directory is damaged for good stays until its run is deleted, since nobody can say what it held. Its sound blocks cannot be read for the moment between the renaming and the first try.

**Test.** `ReadErrorTest`.
