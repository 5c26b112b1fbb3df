/**
 * The {@code KeyIndex}: who held which key, and when. {@code Turns} and {@code Succession} spare
 * comparisons for keys with one holder at a time, or with readers and writers, and {@code
 * CountedHolds} and {@code ChainCover} for semaphores. {@code Deadlines} let the wall clock order
 * holders too. The {@code KeyCollector} frees what lies before a base.
 */
package io.cutwatch.checker.match.keys;
