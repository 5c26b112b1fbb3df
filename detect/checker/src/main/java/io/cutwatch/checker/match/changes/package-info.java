/** The changes of some flags on all processes, which {@code MergedEvents} puts in one order. */
package io.cutwatch.checker.match.changes;
