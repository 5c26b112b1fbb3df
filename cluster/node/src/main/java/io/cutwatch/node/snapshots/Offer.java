package io.cutwatch.node.snapshots;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A snapshot that a {@link Donor} keeps whole while another node reads it.
 *
 * @param manifest null if there is none
 * @param lease names it when its pages are asked for
 * @param lengths by part of the page file
 */
public record Offer(@Nullable Manifest manifest, long lease, Map<Integer, Long> lengths) {
  public static final Offer NONE = new Offer(null, 0, Map.of());
}
