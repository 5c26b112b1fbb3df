/**
 * The confirmed bytes of one group of a run. A {@code Partition} has them in memory and then in a
 * {@code Segment}.
 */
package io.cutwatch.store.partitions;
