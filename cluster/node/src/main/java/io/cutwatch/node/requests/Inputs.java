package io.cutwatch.node.requests;

import io.cutwatch.api.Debugger;
import io.cutwatch.api.Shortage;
import io.cutwatch.model.BadInputException;
import io.cutwatch.model.WatchSpec;
import io.cutwatch.watch.ConditionParser;
import io.cutwatch.watch.KnownBindings;
import io.cutwatch.watch.Names;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Checks the numbers in a request, and puts its names into their normal form. */
public final class Inputs {
  private Inputs() {}

  public static void checkStretch(long offset, long length) {
    checkRange("the offset", offset, 0, Long.MAX_VALUE - Debugger.MAX_READ_BYTES);
    checkRange("the length", length, 0, Debugger.MAX_READ_BYTES);
  }

  public static void checkRange(String what, long value, long least, long most) {
    if (value < least || value > most) {
      throw new BadInputException(what + " is from " + least + " to " + most + ", not " + value);
    }
  }

  static @Nullable List<String> roster(@Nullable List<String> roster) {
    return roster == null
        ? null
        : roster.stream().map(process -> Names.normalize(process, "a process name")).toList();
  }

  static List<WatchSpec> watches(List<WatchSpec> watches) {
    if (watches.stream().anyMatch(watch -> watch.name() == null || watch.condition() == null)) {
      throw new BadInputException("a watch needs a name and a condition");
    }
    watches.forEach(Inputs::checkCondition);
    return watches.stream().map(watch -> watch.named(watchName(watch.name()))).toList();
  }

  /** The ledger must go on taking what earlier releases did, so it refuses less. */
  private static void checkCondition(WatchSpec watch) {
    try {
      KnownBindings.of(watch, ConditionParser.parseNew(watch.condition()));
    } catch (BadInputException e) {
      throw new BadInputException("watch " + Names.excerpt(watch.name()) + ": " + e.getMessage());
    }
  }

  static void checkShortage(Shortage shown) {
    if (shown.histories() == null
        || shown.hosts() == null
        || shown.hosts().stream().anyMatch(Objects::isNull)
        || shown.histories().stream()
            .anyMatch(each -> each == null || each.run() == null || each.history() == null)) {
      throw new BadInputException("a shortage needs its histories and hosts, as they were shown");
    }
  }

  static String watchName(String name) {
    return Names.normalize(name, "a watch's name");
  }
}
