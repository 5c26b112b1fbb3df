/**
 * Rechecks detections against the stored histories. It shares no code with the checker, so that one
 * bug cannot fool both.
 *
 * <p>{@code Verifier} is the way in. An {@code IntervalReader} finds the intervals that a detection
 * names, and a {@code ClockCheck} recomputes their clocks.
 */
package io.cutwatch.verify;
