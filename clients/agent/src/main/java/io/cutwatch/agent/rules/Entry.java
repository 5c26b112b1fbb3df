package io.cutwatch.agent.rules;

import io.cutwatch.model.BadInputException;
import io.cutwatch.watch.InputFiles;
import io.cutwatch.watch.YamlEvents;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.snakeyaml.engine.v2.events.Event;

/** A field of a YAML map, whose value is one text or a list of them. */
record Entry(String file, int line, String name, List<String> texts) {
  /** Reads the value that follows the field's name. */
  static Entry read(String file, int line, String name, YamlEvents events) {
    String shape = "`" + name + "` takes text, or a list of texts";
    List<String> texts = new ArrayList<>();
    Event value = events.next();
    if (value.getEventId() == Event.ID.SequenceStart) {
      for (Event item = events.next();
          item.getEventId() != Event.ID.SequenceEnd;
          item = events.next()) {
        texts.add(events.text(item, line, shape).strip());
      }
    } else {
      texts.add(events.text(value, line, shape).strip());
    }
    if (texts.contains("")) {
      throw InputFiles.refusal(file, line, "`" + name + "` has no value");
    }
    return new Entry(file, line, name, texts);
  }

  <T> List<T> each(Function<String, T> parser) {
    try {
      return texts.stream().map(parser).toList();
    } catch (BadInputException e) {
      throw refusal(String.valueOf(e.getMessage()));
    }
  }

  <T> T one(Function<String, T> parser) {
    if (texts.size() != 1) {
      throw refusal("`" + name + "` takes one value, and not a list");
    }
    return each(parser).get(0);
  }

  BadInputException refusal(String cause) {
    return InputFiles.refusal(file, line, cause);
  }
}
