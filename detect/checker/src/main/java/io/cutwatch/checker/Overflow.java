package io.cutwatch.checker;

import java.util.function.LongSupplier;

/**
 * Where a checker that is behind puts the pages that do not fit its memory. No snapshot needs the
 * file, and whatever it cannot take or give back is read from the {@link HistorySource}.
 *
 * @param freeBytes of the file's disk
 */
public record Overflow(PageFile file, LongSupplier freeBytes) {
  public static final Overflow NONE = new Overflow(new MemoryPageFile(), () -> 0);
}
