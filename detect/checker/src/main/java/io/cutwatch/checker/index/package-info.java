/**
 * Decodes a run's histories, and keeps what searches and matchers ask of them.
 *
 * <p>{@code RunIndex} has a {@code Timeline} for each history. In a step, {@code Intake} chooses
 * the bytes, each {@code DecodeTask} writes some of them into the next of the {@code Slabs}, and
 * each {@code TransposeTask} then adds who heard from some senders. Searches read those by {@code
 * Receives} and {@code Hearers}. Matchers follow flag changes through a {@code ChangeLog} or an
 * {@code EventCursor}. Records that have left the slabs are decoded again, a {@code Block} at a
 * time.
 */
package io.cutwatch.checker.index;
