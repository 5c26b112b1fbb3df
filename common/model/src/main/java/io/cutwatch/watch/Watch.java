package io.cutwatch.watch;

import io.cutwatch.model.BadInputException;
import io.cutwatch.model.WatchSpec;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A watch that has been parsed.
 *
 * @param origin where the user wrote it, such as {@code watches.yaml:3}
 */
public record Watch(WatchSpec spec, Condition condition, String origin) {
  public static final int MAX_NAME_CHARS = 256;

  /** Parses a watch. A refusal starts with the origin. */
  public static Watch parse(String name, String condition, String origin) {
    try {
      if (name.length() > MAX_NAME_CHARS) {
        throw new BadInputException("its name is longer than " + MAX_NAME_CHARS + " characters");
      }
      return new Watch(
          new WatchSpec(Names.normalize(name, "its name"), condition.strip(), null),
          ConditionParser.parseNew(condition),
          origin);
    } catch (BadInputException e) {
      throw refusal(origin, name, e.getMessage());
    }
  }

  /** The same with what is expected of it. A refusal starts with the origin. */
  Watch expecting(@Nullable String verdict, @Nullable List<Map<String, String>> known) {
    WatchSpec expected = spec.expecting(verdict, known);
    try {
      KnownBindings.of(expected, condition);
    } catch (BadInputException e) {
      throw refusal(e.getMessage());
    }
    return new Watch(expected, condition, origin);
  }

  /** A refusal starts with the origin. */
  public void checkRoster(RosterCheck roster) {
    try {
      roster.check(condition);
    } catch (BadInputException e) {
      throw refusal(e.getMessage());
    }
  }

  /** Refuses a watch that counts more than all the processes of a finished run. */
  public void checkCounts(List<String> processes) {
    RosterCheck.impossibleCount(condition, processes)
        .ifPresent(
            cause -> {
              throw refusal(cause);
            });
  }

  public BadInputException refusal(@Nullable String cause) {
    return refusal(origin, spec.name(), cause);
  }

  private static BadInputException refusal(String origin, String name, @Nullable String cause) {
    return new BadInputException(origin + ": watch " + Names.excerpt(name) + ": " + cause);
  }
}
