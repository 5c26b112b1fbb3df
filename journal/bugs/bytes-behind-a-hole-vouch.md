# A replaced store vouched while the only other copy lay behind a hole

Found by the tester of the newest cluster fixes, a model.

**How it showed.** A node was still repairing the first half of a history when it confirmed the second with another, whose store was then replaced. That store vouched, the first node died and left, and the second half was gone.

**Cause.** A store offers a history only up to its first hole, so the replaced one missed nothing.

**Fix.** It does not vouch while another store has bytes behind a hole that a peer can fill, or that an unheard one might.

**Still open,** by reading: a hole in a group that no longer belongs on its store is not counted.

**Test.** `StockTest.oneThatCanBeFilledIsThoughTheGroupBelongsOnTheNode`.

**Since replaced.** The ledger now [records what was confirmed](../recorded-lengths.md). The mechanism above is gone, with its tests.
