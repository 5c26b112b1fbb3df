package io.cutwatch.node.snapshots;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A snapshot that a {@link Lender} keeps whole while another node reads it.
 *
 * @param manifest null if there is none
 * @param lease names it when its pages are asked for
 * @param lengths by part of the page file
 * @param number tells it from all other snapshots of this job on that node
 * @param changes in how many batches the pages come that differ from those of the snapshot that the
 *     other node has; null if it must copy them all
 */
public record Offer(
    @Nullable Manifest manifest,
    long lease,
    Map<Integer, Long> lengths,
    long number,
    @Nullable Integer changes) {
  public static final Offer NONE = new Offer(null, 0, Map.of(), 0, null);
}
