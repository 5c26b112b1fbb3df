package io.cutwatch.ledger;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;

/**
 * Upgrades what release 0.1.0 stored, as it is read. Its conclusions did not name their shares. A
 * field that it lacked altogether, such as a run's spread, keeps its initial value.
 */
final class Version3 {
  static final byte NUMBER = 3;

  private Version3() {}

  static JsonNode upgrade(JsonNode stored) {
    if (stored.at("/command/Conclude") instanceof ObjectNode command) {
      nameShare(
          command.get("conclusion"), command.get("share").asInt(), command.get("shares").asInt());
      command.remove(List.of("share", "shares"));
    }
    stored.path("runs").forEach(run -> run.path("watches").forEach(Version3::upgradeWatch));
    return stored;
  }

  private static void upgradeWatch(JsonNode watch) {
    nameShare(watch.get("conclusion"), 0, 1);
    for (var split : watch.path("concludedShares").properties()) {
      for (var part : split.getValue().properties()) {
        nameShare(
            part.getValue(), Integer.parseInt(part.getKey()), Integer.parseInt(split.getKey()));
      }
    }
  }

  private static void nameShare(JsonNode conclusion, int share, int shares) {
    if (conclusion instanceof ObjectNode fields) {
      fields.put("share", share).put("shares", shares);
    }
  }
}
