package io.cutwatch.node.snapshots;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A snapshot that a {@link Lender} keeps whole while another node reads it.
 *
 * @param manifest null if there is none
 * @param lease names it when its pages are asked for
 * @param lengths by part of the page file
 * @param number tells it from all other snapshots of this job on that node
 * @param chunks the offset of each chunk of the pages that the other node lacks
 * @param whole it lacks them all, and not just those that differ from the snapshot that it has
 */
public record Offer(
    @Nullable Manifest manifest,
    long lease,
    Map<Integer, Long> lengths,
    long number,
    List<Long> chunks,
    boolean whole) {
  public static final Offer NONE = new Offer(null, 0, Map.of(), 0, List.of(), true);
}
