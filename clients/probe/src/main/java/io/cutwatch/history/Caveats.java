package io.cutwatch.history;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * What a process knows of a flag that its changes cannot say. It declares a marker, which is a flag
 * with a name of this form, before the first change that the caveat concerns.
 */
public final class Caveats {
  /** A marker must fit in a flag's name. */
  private static final int MAX_NAME_CODE_POINTS = 200;

  private static final Pattern SCOPE =
      Pattern.compile("(.*) \\(keys (\\w+) in scope (\\w+)\\)", Pattern.DOTALL);

  /**
   * The server, such as a Kafka cluster, in which some of a flag's keys name something.
   *
   * @param flag as {@link #shortened}
   */
  public record Scope(String flag, String keys, String server) {
    /** Null if the name is no such marker. */
    public static @Nullable Scope ofMarker(String name) {
      Matcher parts = SCOPE.matcher(name);
      return parts.matches() ? new Scope(parts.group(1), parts.group(2), parts.group(3)) : null;
    }
  }

  private Caveats() {}

  /**
   * The marker for a flag that may really be true where the process has it false. The process
   * raises it where that may be so, and lowers it only if the flag turns out to have been right.
   */
  public static String mayBeTrue(String flag) {
    return shortened(flag) + " (may be true)";
  }

  /** The marker for the reverse. The process raises it where that may first be so. */
  public static String mayBeFalse(String flag) {
    return shortened(flag) + " (may be false)";
  }

  /** The marker of a {@link Scope}, for the keys that begin with this text. */
  public static String scope(String flag, String keyPrefix, String server) {
    return "%s (keys %x in scope %x)"
        .formatted(shortened(flag), keyPrefix.hashCode(), server.hashCode());
  }

  public static String shortened(String flag) {
    int[] start = flag.codePoints().limit(MAX_NAME_CODE_POINTS).toArray();
    return new String(start, 0, start.length);
  }
}
