/**
 * Finds the earliest matches of one watch. {@code WatchChecker} is the way in. Its {@code Matchers}
 * have one for each pattern of the watch, of the kind that their {@code Role} says.
 *
 * <ul>
 *   <li>{@code pattern}: a condition in numbers, and its instances.
 *   <li>{@code elimination}: what every matcher decides with.
 *   <li>{@code fixed}: watches without variables.
 *   <li>{@code variables}: watches with variables, over {@code changes} and {@code keys}.
 *   <li>{@code quotas}: watches with AT LEAST.
 *   <li>{@code retention}: what a watch still needs, and what a base means for it.
 *   <li>{@code results}: proofs and gaps.
 * </ul>
 */
package io.cutwatch.checker.match;
