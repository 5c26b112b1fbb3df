package io.cutwatch.ledger;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cutwatch.model.BadInputException;
import io.cutwatch.watch.AllBut;
import io.cutwatch.watch.AtLeast;
import io.cutwatch.watch.Condition;
import io.cutwatch.watch.ConditionParser;
import java.util.List;
import java.util.regex.Pattern;

/**
 * Upgrades what releases up to 0.3.0 logged, as it is read. They logged conditions unparsed, and
 * one that they could not parse must stay refused, or every later watch gets another id.
 */
final class EarlierGrammars {
  static final byte LAST_VERSION = 6;
  private static final byte LAST_WITH_PLAIN_TERMS = 4;

  private static final Pattern ENDS_IN_HOURS = Pattern.compile("(?iU)h\\s*$");
  private static final Pattern QUOTED = Pattern.compile("(?s)\"(?:[^\"\\\\]++|\\\\.)*+\"");

  /** Parts of a key, or a number added to a variable. Neither need leave a trace once parsed. */
  private static final Pattern PARTS_OR_OFFSET = Pattern.compile("(?U)[,+]|\\$[^\\s\\]$]++\\s++-");

  private EarlierGrammars() {}

  static JsonNode upgrade(byte version, JsonNode stored) {
    for (String name : List.of("StartRun", "AddWatches")) {
      for (JsonNode watch : stored.path("command").findPath(name).path("watches")) {
        if (watch instanceof ObjectNode spec && isNewer(spec.path("condition").asText(), version)) {
          spec.put("condition", "");
        }
      }
    }
    return stored;
  }

  private static boolean isNewer(String text, byte version) {
    Condition condition;
    try {
      condition = ConditionParser.parse(text);
    } catch (BadInputException stillRefused) {
      return false;
    }
    return isNewerThanVersion6(condition, text)
        || (version <= LAST_WITH_PLAIN_TERMS && isNewerThanVersion4(condition, text));
  }

  private static boolean isNewerThanVersion6(Condition condition, String text) {
    return condition.looksIntoKeys()
        || condition.hasGauges()
        || condition.hasOnce()
        || condition.terms().stream()
            .anyMatch(term -> term.countsHolds() || term.process() instanceof AllBut)
        || PARTS_OR_OFFSET.matcher(QUOTED.matcher(text).replaceAll("q")).find();
  }

  private static boolean isNewerThanVersion4(Condition condition, String text) {
    return !condition.differences().isEmpty()
        || !condition.restrictions().isEmpty()
        || condition.forMicros() != null
        || condition.whileAlive()
        || condition.terms().stream().anyMatch(term -> term.process() instanceof AtLeast)
        || (condition.withinMicros() != null && ENDS_IN_HOURS.matcher(text).find());
  }
}
