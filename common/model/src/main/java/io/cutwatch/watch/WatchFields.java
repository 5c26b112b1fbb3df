package io.cutwatch.watch;

import io.cutwatch.model.BadInputException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.snakeyaml.engine.v2.events.Event;
import org.snakeyaml.engine.v2.events.ScalarEvent;

/** Reads what follows a watch's name in a file: its condition, or a map of its fields. */
final class WatchFields {
  private static final List<String> FIELDS = List.of("when", "expect", "known");
  private static final String SHAPE =
      "its condition must be text, or a map with `when`, and `expect` or `known`";
  private static final String KNOWN_SHAPE =
      "`known` is a list of maps from variables to values, such as [{shard: 17}]";

  private final String file;
  private final YamlEvents events;
  private final String name;
  private final int line;
  private @Nullable String when;
  private @Nullable String expect;
  private final List<Map<String, String>> known = new ArrayList<>();

  WatchFields(String file, YamlEvents events, String name, int line) {
    this.file = file;
    this.events = events;
    this.name = name;
    this.line = line;
    Event value = events.next();
    if (value.getEventId() == Event.ID.MappingStart) {
      readMap(SHAPE, this::readField);
    } else {
      when = text(value, line, SHAPE);
    }
  }

  Watch toWatch() {
    if (when == null) {
      throw refusal(line, "it has no `when`, which gives its condition");
    }
    return Watch.parse(name, when, InputFiles.place(file, line)).expecting(expect, known);
  }

  /** Hands each key, with its line, to a reader of its value. */
  private void readMap(String shape, BiConsumer<String, Integer> readValue) {
    Set<String> seen = new HashSet<>();
    for (Event key = events.next(); key.getEventId() != Event.ID.MappingEnd; key = events.next()) {
      int at = YamlEvents.line(key);
      String text = text(key, at, shape);
      if (!seen.add(text)) {
        throw refusal(at, Names.excerpt(text) + " is given twice");
      }
      readValue.accept(text, at);
    }
  }

  private void readField(String field, int at) {
    switch (field) {
      case "when" -> when = text(events.next(), at, "`when` must be text");
      case "expect" -> expect = text(events.next(), at, "`expect` is detected or never-held");
      case "known" -> readKnown(at);
      default ->
          throw refusal(
              when != null ? at : line,
              SHAPE + ", not " + Names.excerpt(field) + NearestName.hint(field, FIELDS));
    }
  }

  private void readKnown(int at) {
    Event list = events.next();
    if (list instanceof ScalarEvent nothing && nothing.getValue().isEmpty()) {
      return;
    }
    if (list.getEventId() != Event.ID.SequenceStart) {
      throw refusal(at, KNOWN_SHAPE);
    }
    for (Event map = events.next(); map.getEventId() != Event.ID.SequenceEnd; map = events.next()) {
      if (map.getEventId() != Event.ID.MappingStart) {
        throw refusal(YamlEvents.line(map), KNOWN_SHAPE);
      }
      Map<String, String> entry = new LinkedHashMap<>();
      readMap(
          KNOWN_SHAPE,
          (variable, its) -> entry.put(variable, text(events.next(), its, KNOWN_SHAPE)));
      known.add(entry);
    }
  }

  private String text(Event event, int at, String otherwise) {
    return events.text(event, at, about(otherwise));
  }

  private BadInputException refusal(int at, String cause) {
    return InputFiles.refusal(file, at, about(cause));
  }

  private String about(String cause) {
    return "watch " + Names.excerpt(name) + ": " + cause;
  }
}
