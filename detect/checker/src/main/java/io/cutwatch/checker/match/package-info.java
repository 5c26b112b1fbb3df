/**
 * Finds the earliest matches of one watch. {@code WatchChecker} is the way in, and has a {@code
 * Matcher} for each {@code Pattern} of the watch.
 *
 * <ul>
 *   <li>Without variables: a {@code FixedMatcher} runs the {@code Elimination} over {@code
 *       StreamedIntervals}. {@code SkipAhead} and {@code KeepUp} move it through history in which
 *       nothing matches.
 *   <li>With variables: a {@code VariableMatcher} takes {@code MergedEvents} into a {@code
 *       KeyIndex}. The {@code Proposer} puts each rise through a {@code Join}, and the {@code
 *       Decider} runs the elimination for each instance that this proposes. {@code
 *       PendingInstances} wait in {@code RetryQueues}.
 *   <li>Sparing comparisons: {@code Turns} and {@code Succession} for keys with one holder at a
 *       time, and {@code HoldLog}, {@code Readers} and {@code ChainCover} for keys with several.
 *   <li>With AT LEAST: a {@code QuotaDecider} runs a {@code Sweep}, which gives each start a {@code
 *       LastStartSearch}.
 *   <li>With a retention: a {@code NeedsSurvey} gathers each watch's {@code TrimBounds}, {@code
 *       Origin} applies a base, and the {@code KeyCollector} frees what lies before it.
 *   <li>Results: {@code Proof} writes out a match, and {@code Gaps} names what is missing.
 * </ul>
 */
package io.cutwatch.checker.match;
