# A checker never heard that unreadable history had come back

Found by the simulation, once other changes had moved its random draws.

**How it showed.** A block of the only copy could not be read for a while. The store got it back, but the watches never concluded.

**Cause.** Several reads gave up in turn. The first lowered the mirror to nothing. A later one "lowered" it to what the store had by then, which was everything, and told nobody.

**Fix.** Lowering never raises. It costs nothing.

**Test.** `SimulationTest`, seed 1875.
