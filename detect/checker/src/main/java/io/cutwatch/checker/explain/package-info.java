/**
 * Explains a detection or a near miss, from the checker's index and between its steps.
 *
 * <p>An {@code Inquiry} is one question: a {@code CutInquiry} or a {@code MissInquiry}. A {@code
 * ChainSearch} finds the messages that link two points, and a {@code Sketch} gathers what is shown.
 */
package io.cutwatch.checker.explain;
