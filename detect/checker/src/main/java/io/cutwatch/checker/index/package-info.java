/**
 * Decodes a run's histories, and keeps what searches and matchers ask of them.
 *
 * <p>{@code RunIndex} has a {@code Timeline} for each history. In a step, {@code Intake} chooses
 * the bytes, each {@code DecodeTask} puts some of them into windows, and each {@code
 * ForwardEdgeTask} then tells senders who heard from them. Matchers follow flag changes through a
 * {@code ChangeLog} or an {@code EventCursor}. Records that have left a {@code Window} are decoded
 * again, a {@code Block} at a time.
 */
package io.cutwatch.checker.index;
