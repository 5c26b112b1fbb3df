package io.cutwatch.watch;

import io.cutwatch.model.BadInputException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.snakeyaml.engine.v2.events.Event;
import org.snakeyaml.engine.v2.events.ScalarEvent;

/** Reads a YAML map from each watch's name to its condition, or to a map that has it. */
public final class WatchesFile {
  public static final int MAX_WATCHES = 10_000;

  private static final String SHAPE = "expected a map with lines of the form `name: condition`";

  private final String file;
  private final YamlEvents events;
  private final Map<String, Integer> lineOfName = new HashMap<>();
  private final List<Watch> watches = new ArrayList<>();

  private WatchesFile(String file, YamlEvents events) {
    this.file = file;
    this.events = events;
  }

  /**
   * Returns the watches in the file's order.
   *
   * @throws BadInputException naming the file, the line and the cause
   */
  public static List<Watch> read(Path file) {
    return parse(
        InputFiles.readText(file, YamlEvents.MAX_BYTES, "a watches file"), file.toString());
  }

  /** Like {@link #read}, for text in hand. {@code file} names it in errors. */
  public static List<Watch> parse(String yaml, String file) {
    return YamlEvents.parse(
        yaml,
        file,
        "to negate a term, write NOT",
        events -> new WatchesFile(file, events).documents());
  }

  private List<Watch> documents() {
    while (events.hasNext()) {
      Event event = events.next();
      switch (event.getEventId()) {
        case MappingStart -> entries();
        case StreamStart, StreamEnd, DocumentStart, DocumentEnd -> {}
        default -> {
          if (!(event instanceof ScalarEvent empty && empty.getValue().isEmpty())) {
            throw InputFiles.refusal(file, YamlEvents.line(event), SHAPE);
          }
        }
      }
    }
    if (watches.isEmpty()) {
      throw InputFiles.refusal(file, 1, "there are no watches: " + SHAPE);
    }
    return List.copyOf(watches);
  }

  private void entries() {
    Event key = events.next();
    while (key.getEventId() != Event.ID.MappingEnd) {
      int line = YamlEvents.line(key);
      String name = events.text(key, line, "a watch's name must be text");
      var fields = new WatchFields(file, events, name, line);
      // Read on first: in `"a b"@c` YAML sees only `a b`, and its error is the one that helps.
      key = events.next();
      if (watches.size() == MAX_WATCHES) {
        throw InputFiles.refusal(file, line, "more than " + MAX_WATCHES + " watches");
      }
      Watch watch = fields.toWatch();
      Integer first = lineOfName.putIfAbsent(watch.spec().name(), line);
      if (first != null) {
        throw watch.refusal("duplicate name: it is given twice, first on line " + first);
      }
      watches.add(watch);
    }
  }
}
