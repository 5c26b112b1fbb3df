# Holds that never end

Twenty processes raised 20,000 keys and lowered none. `AT LEAST 6 HOLDS wrote[*]@*` had not got through that trace after 25 s.
The [design](holds.md) assumed that a key is settled soon after it is crowded. It is not while another term is false, nor before the end of a trace.

Four costs grew with the open holds.

| what | now |
| --- | --- |
| A change looked through all tails for its own hold | A row with room for over 32 tails has them in a hash index. A lock's row never pays for it |
| A new hold tried to continue every chain | With 32 tails beyond the count, the next holds begin chains of their own and are proposed, until they number half of those tails |
| A new hold tried its process's lanes from the first | After four, the search goes on where the last one stopped |
| Each step's sweep listed every lane | While changes wait, the next sweep comes after as many events as the key has tails |

Giving up the chains for good would be simpler, but a key would then go to the sweep for ever after one burst. Any split into chains is right, so a pause loses no match.

With the first three the trace took 4 s, and looked mended. Counted work showed the fourth. This is `lock[$k]` in `LeakedHoldsTest`:

| | 2,000 leaked | 8,000 leaked |
| --- | --- | --- |
| the first three | 1.08M | 14.35M |
| all four | 1.08M | 4.21M |

On a shared machine the trace now takes 6 s, also with `AND NOT testing@pd`, and 8 s with a count of 2,000. A watch on a lock that does not leak takes 5 s.

Generated runs have few holds. So `HoldsTest` was also run once at `-Dscale=4` with `MAX_SCANNED` at 1, and `MANY_SPARE_TAILS` and `FEW_LANES` at 0. It passed.

## What is left

- A checker that has caught up still lists every lane in each step that brings a new hold of the key.
- Where the chains do rule a hold out, it still looks at every tail. That is so under `WHILE ALIVE` after a process died with many holds open.
- Each restart or gap costs a crowded key one look at every tail.
