/**
 * Says whether one point happened before another, and works out vector clocks.
 *
 * <p>{@code Handoffs} tries the quick ways, and a {@code BidirectionalSearch} among them. A {@code
 * Cone} decides the rest, by scanning the later point's past. {@code HiddenCauses} allows for
 * damaged stamps, so an {@code Answer} may be unknown. {@code ClockEntries} and {@code ClockSweep}
 * give the clocks of a proof.
 */
package io.cutwatch.checker.causality;
