package io.cutwatch.ledger;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cutwatch.model.BadInputException;
import io.cutwatch.watch.AtLeast;
import io.cutwatch.watch.Condition;
import io.cutwatch.watch.ConditionParser;
import java.util.List;
import java.util.regex.Pattern;

/**
 * Upgrades what releases up to 0.2.0 logged, as it is read. A log keeps refused commands too, and
 * one that those releases could not parse must stay refused, or every later watch gets another id.
 */
final class Version4 {
  static final byte NUMBER = 4;

  private static final Pattern ENDS_IN_HOURS = Pattern.compile("(?iU)h\\s*$");

  private Version4() {}

  static JsonNode upgrade(JsonNode stored) {
    for (String command : List.of("StartRun", "AddWatches")) {
      for (JsonNode watch : stored.path("command").path(command).path("watches")) {
        if (watch instanceof ObjectNode spec && isNewer(spec.path("condition").asText())) {
          spec.put("condition", "");
        }
      }
    }
    return stored;
  }

  private static boolean isNewer(String text) {
    Condition condition;
    try {
      condition = ConditionParser.parse(text);
    } catch (BadInputException stillRefused) {
      return false;
    }
    return !condition.differences().isEmpty()
        || !condition.restrictions().isEmpty()
        || condition.forMicros() != null
        || condition.whileAlive()
        || condition.terms().stream().anyMatch(term -> term.process() instanceof AtLeast)
        || (condition.withinMicros() != null && ENDS_IN_HOURS.matcher(text).find());
  }
}
