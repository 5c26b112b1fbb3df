package io.cutwatch.checker;

import java.util.Map;

/**
 * How much of each history the cluster's stores have confirmed. A lost history counts as lost only
 * from there on, though a checker's own node may have less of it yet.
 *
 * @param byHistory leaves out those that no store has
 * @param isCertain whether enough of the stores have said
 */
public record StoredLengths(Map<Long, Long> byHistory, boolean isCertain) {
  /** No store has more than the checker has been told of. */
  public static final StoredLengths NO_MORE = new StoredLengths(Map.of(), true);

  /** The stores have yet to say, so there may even be histories that the checker never heard of. */
  public static final StoredLengths UNKNOWN = new StoredLengths(Map.of(), false);
}
