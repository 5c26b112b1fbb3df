package io.cutwatch.watch;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.cutwatch.model.Detection;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;

/**
 * Gives one watch's detections ids that are the same in every run: a hash of the watch's name and
 * of its terms, as the detection binds them. Users keep these in baselines, so they must not
 * change.
 */
public final class StableIds {
  private final List<TermTemplate> terms;

  public StableIds(Condition condition) {
    terms = TermTemplate.allOf(condition);
  }

  /** Sixteen hex digits. */
  public String of(Detection detection) {
    Set<String> bound = new TreeSet<>();
    // Any of its arcs may close a ring.
    Rings.arcsOf(detection).forEach(arc -> bound.add(Rings.flagOf(arc).toString()));
    if (bound.isEmpty()) {
      terms.forEach(term -> bound.add(term.filled(detection)));
    }
    String text = Names.spell(detection.watch()) + ": " + String.join(" AND ", bound);
    return HexFormat.of()
        .toHexDigits(UUID.nameUUIDFromBytes(text.getBytes(UTF_8)).getLeastSignificantBits());
  }
}
