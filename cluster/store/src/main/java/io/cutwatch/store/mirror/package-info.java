/**
 * A {@code Mirror} gives a checker all of a run, wherever it is stored. What it had to fetch stays
 * for a while in {@code FetchedBytes}.
 */
package io.cutwatch.store.mirror;
