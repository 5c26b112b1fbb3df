package io.cutwatch.shiviz;

import static java.text.Normalizer.Form.NFC;

import io.cutwatch.watch.InputFiles;
import io.cutwatch.watch.Names;
import io.cutwatch.watch.YamlEvents;
import java.nio.file.Path;
import java.text.Normalizer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import org.snakeyaml.engine.v2.events.Event.ID;

/** Reads a YAML map from each flag's name to its {@link FlagRule}. */
public final class FlagsFile {
  private static final String SHAPE =
      "expected a map from each flag's name to `raise` and `lower`, or to `while`";

  private final String file;
  private final YamlEvents yaml;
  private final Map<String, FlagRule> rules = new LinkedHashMap<>();

  private FlagsFile(String file, YamlEvents yaml) {
    this.file = file;
    this.yaml = yaml;
  }

  /** Returns the rules by name, or refuses the file with the line and the cause. */
  public static Map<String, FlagRule> read(Path file) {
    return parse(InputFiles.readText(file, YamlEvents.MAX_BYTES, "a flags file"), file.toString());
  }

  /** Like {@link #read}, for text in hand. {@code file} names it in errors. */
  public static Map<String, FlagRule> parse(String text, String file) {
    return YamlEvents.parse(
        text,
        file,
        "put the text in single quotes",
        events -> new FlagsFile(file, events).documents());
  }

  private Map<String, FlagRule> documents() {
    while (yaml.hasNext()) {
      var event = yaml.next();
      switch (event.getEventId()) {
        case MappingStart -> entries(this::rule);
        case StreamStart, StreamEnd, DocumentStart, DocumentEnd -> {}
        default -> throw InputFiles.refusal(file, YamlEvents.line(event), SHAPE);
      }
    }
    if (rules.isEmpty()) {
      throw InputFiles.refusal(file, 1, "there are no flags: " + SHAPE);
    }
    return rules;
  }

  /** Gives each key of a map that has just begun, with its line, to a reader of its value. */
  private void entries(BiConsumer<String, Integer> reader) {
    Set<String> seen = new HashSet<>();
    for (var key = yaml.next(); key.getEventId() != ID.MappingEnd; key = yaml.next()) {
      int line = YamlEvents.line(key);
      String name = yaml.text(key, line, SHAPE);
      if (!seen.add(name)) {
        throw InputFiles.refusal(file, line, Names.excerpt(name) + " is given twice");
      }
      reader.accept(name, line);
    }
  }

  private void rule(String spelling, int line) {
    if (yaml.next().getEventId() != ID.MappingStart) {
      throw InputFiles.refusal(file, line, SHAPE);
    }
    Map<String, List<FlagRule.Pattern>> parts = new HashMap<>();
    entries(
        (part, partLine) -> {
          if (!List.of("raise", "lower", "while").contains(part)) {
            throw InputFiles.refusal(
                file, partLine, Names.excerpt(part) + " must be raise, lower or while");
          }
          parts.put(part, patterns(partLine));
        });
    String origin = InputFiles.place(file, line);
    String name = Names.normalize(spelling, origin + ": a flag's name");
    List<FlagRule.Pattern> raise = parts.get("raise");
    List<FlagRule.Pattern> during = parts.get("while");
    FlagRule rule;
    if (raise != null && during == null) {
      rule = new FlagRule(name, raise, parts.getOrDefault("lower", List.of()), origin);
    } else if (during != null && parts.size() == 1) {
      rule = new FlagRule(name, during, null, origin);
    } else {
      throw InputFiles.refusal(
          file, line, "a flag has `raise` and perhaps `lower`, or only `while`");
    }
    if (rules.putIfAbsent(name, rule) != null) {
      throw rule.refusal("it is given twice");
    }
  }

  private List<FlagRule.Pattern> patterns(int line) {
    var value = yaml.next();
    if (value.getEventId() != ID.MappingStart) {
      return List.of(pattern("event", value, line));
    }
    List<FlagRule.Pattern> patterns = new ArrayList<>();
    entries((group, groupLine) -> patterns.add(pattern(group, yaml.next(), groupLine)));
    if (patterns.isEmpty()) {
      throw InputFiles.refusal(file, line, "the pattern is empty");
    }
    return patterns;
  }

  private FlagRule.Pattern pattern(
      String group, org.snakeyaml.engine.v2.events.Event value, int line) {
    String source =
        yaml.text(value, line, "a pattern must be text; put it in single quotes")
            .replaceAll("\n+$", "");
    if (source.isEmpty()) {
      throw InputFiles.refusal(file, line, "the pattern is empty");
    }
    if (source.indexOf('\b') >= 0) {
      throw InputFiles.refusal(
          file, line, "in double quotes YAML reads \\b as a backspace; use single quotes");
    }
    return new FlagRule.Pattern(
        group, Normalizer.normalize(source, NFC), InputFiles.place(file, line));
  }
}
