/**
 * Turns histories and watches into earliest matches, with no thread, file or clock of its own.
 *
 * <p>{@code Checker} is the way in. Each step reads new bytes from a {@code HistorySource} into the
 * index, gives each {@code ShardTask} a turn on a {@code TaskRunner}, and reports to {@code
 * Findings}. The project's glossary, docs/glossary.md, defines the words that these packages use.
 */
package io.cutwatch.checker;
