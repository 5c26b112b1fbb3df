package io.cutwatch.shiviz;

import io.cutwatch.model.BadInputException;
import io.cutwatch.watch.Names;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What raises and lowers one flag. Each of the two is a list of patterns that must all match.
 *
 * @param lower null if every event that does not raise the flag lowers it; empty if none does
 * @param origin where the user wrote it
 */
public record FlagRule(
    String name, List<Pattern> raise, @Nullable List<Pattern> lower, String origin) {
  /** An expression to find in what a group of the log's expression captured. */
  public record Pattern(String group, String source, String origin) {}

  List<Pattern> patterns() {
    List<Pattern> all = new ArrayList<>(raise);
    if (lower != null) {
      all.addAll(lower);
    }
    return all;
  }

  void requireGroups(List<String> groups) {
    for (Pattern pattern : patterns()) {
      if (!groups.contains(pattern.group())) {
        throw new BadInputException(
            pattern.origin()
                + ": the log's expression has no group "
                + Names.excerpt(pattern.group())
                + ", only "
                + String.join(", ", groups));
      }
    }
  }

  BadInputException refusal(String cause) {
    return new BadInputException(origin + ": flag " + Names.spell(name) + ": " + cause);
  }
}
