/**
 * Encodes a run's histories as pages, and keeps what searches and matchers ask of them.
 *
 * <p>{@code RunIndex} has a {@code Timeline} for each history. For each of its {@code Passes},
 * {@code Intake} chooses the bytes, and each {@code HistoryReader} has a {@code PageEncoder} turn
 * some of them into pages of rows, and news for the timelines. The {@code PageLog} keeps the pages,
 * and transposes their messages to say who heard from each sender. Searches read it by {@code
 * Receives} and {@code Hearers}. Matchers follow flags' changes through a {@code ChangeCursor}, or
 * one history through an {@code EventCursor}. Records that have left the log are encoded again, a
 * {@code Block} at a time or, for a long walk, by a {@code Revisit}.
 */
package io.cutwatch.checker.index;
