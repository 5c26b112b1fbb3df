/**
 * Finds the rings of a watch with CYCLE. Each interval of a key is an <em>arc</em> from the key's
 * first part to its second. A sweep takes the arcs in the order of their starts on the wall clock,
 * and asks of each whether it closes the first ring of its strongly connected component.
 */
package io.cutwatch.checker.match.cycles;
