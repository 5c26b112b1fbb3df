# A deadlock that kept growing took quadratic time

`cutwatch check` ran for over a minute with `CYCLE waits[$x,$y]@* FOR 10s` on 100,000 arcs that all stay raised, either as rings of two that join one after another, or at random among 33,000 vertices.

The matcher remembered the last component with a ring, and skipped an arc that touched it. But that component never grew, so the next arc but one searched all of it again, and built it anew.

Now a search stops at the `Knot`. If both ends of the new arc lead there, the ways are added to it. If one end does not, that side has every ring through the arc. The second side gets only as many steps as the knot has
vertices, since a small knot is cheaper to go through.

| case | before | after |
| --- | --- | --- |
| `check`, rings of two, once on a crowded machine | stopped at 60 s | 7.1 s |
| `check`, random arcs, likewise | stopped at 60 s | 9.1 s |

`RingsTest.aDeadlockThatOneRingAfterAnotherJoinsIsNotSearchedForEach` counted an effort of 10,000 to 35,000 for each arc before, and now allows 1,000. On six random traces of up to 6,000 arcs that come and go, the old and the new matcher reported the same rings.

Under `ONCE`, a search whose two sides both came to the one large component passed over all of its arcs. Now the heaviest component with a ring is a barrier. If both sides lead there, each is merged with it by itself.
100,000 random arcs took 1.1 s and an effort of 268 each, against 36 s and 55,224, in one run of each. Both builds reported the same rings at six sizes from 300 arcs.
`RingsTest.anArcUnderOnceCostsNoMoreWhenTenTimesAsManyHaveJoinedOneComponent` holds it to that.

One shape is still slow, and is a [known issue](../../docs/known-issues.md). Under `FOR`, 33,000 rungs between two chains of 33,000 arcs ran for over a minute. There is no ring, and each rung has much behind it and much ahead.
`ONCE` takes 2 s, thanks to its topological order, which `FOR` lacks since its components split again.
