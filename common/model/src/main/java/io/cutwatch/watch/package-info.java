/**
 * The watch language. {@code ConditionParser} turns text into a {@code Condition} of terms, and
 * {@code WatchesFile} and {@code RosterFile} read the files that users write.
 */
package io.cutwatch.watch;
