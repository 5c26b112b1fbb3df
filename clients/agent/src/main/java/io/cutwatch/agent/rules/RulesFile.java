package io.cutwatch.agent.rules;

import io.cutwatch.model.BadInputException;
import io.cutwatch.watch.InputFiles;
import io.cutwatch.watch.YamlEvents;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.ObjIntConsumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.snakeyaml.engine.v2.events.Event;
import org.snakeyaml.engine.v2.events.ScalarEvent;

/** Reads the agent's YAML file. */
public final class RulesFile {
  private static final int MAX_BYTES = 1 << 20;
  private static final int MAX_RULES = 1000;
  private static final int MAX_PORT = 65_535;
  private static final Pattern PORTS = Pattern.compile("([0-9]{1,5})(?: *- *([0-9]{1,5}))?");
  private static final String SHAPE =
      "expected a map with `rules`, `ports` or `notices-per-second`";
  private static final String RULE_SHAPE = "expected a list of rules, such as `- raise: leader`";

  private final String file;
  private final YamlEvents events;
  private final Set<String> sections = new HashSet<>();
  private final List<Rule> rules = new ArrayList<>();
  private final BitSet ports = new BitSet();

  /** About 1% of a core. See journal/agent.md. */
  private int noticesPerSecond = 2000;

  private RulesFile(String file, YamlEvents events) {
    this.file = file;
    this.events = events;
  }

  /** Throws a {@link BadInputException} that names the file, the line and the cause. */
  public static Rules read(Path file) {
    return parse(InputFiles.readText(file, MAX_BYTES, "a rules file"), file.toString());
  }

  static Rules parse(String yaml, String file) {
    return YamlEvents.parse(
        yaml,
        file,
        "to negate a test, add `== false`",
        events -> new RulesFile(file, events).documents());
  }

  private Rules documents() {
    while (events.hasNext()) {
      Event event = events.next();
      switch (event.getEventId()) {
        case MappingStart -> fields(this::section);
        case StreamStart, StreamEnd, DocumentStart, DocumentEnd -> {}
        default -> {
          if (!(event instanceof ScalarEvent empty && empty.getValue().isEmpty())) {
            throw InputFiles.refusal(file, YamlEvents.line(event), SHAPE);
          }
        }
      }
    }
    if (rules.isEmpty() && ports.isEmpty()) {
      throw InputFiles.refusal(file, 1, "there are no rules and no ports");
    }
    rules.forEach(this::checkAgainstOthers);
    return new Rules(List.copyOf(rules), ports, noticesPerSecond);
  }

  /** Gives each name of a map, with its line, to a reader of its value. */
  private void fields(ObjIntConsumer<String> reader) {
    for (Event key = events.next(); key.getEventId() != Event.ID.MappingEnd; key = events.next()) {
      int line = YamlEvents.line(key);
      reader.accept(events.text(key, line, "a field's name must be text"), line);
    }
  }

  private void section(String name, int line) {
    if (!sections.add(name)) {
      throw InputFiles.refusal(file, line, "`" + name + "` is given twice");
    }
    switch (name) {
      case "rules" -> rules(line);
      case "ports" ->
          Entry.read(file, line, name, events).each(RulesFile::ports).forEach(ports::or);
      case "notices-per-second" ->
          noticesPerSecond = Entry.read(file, line, name, events).one(RulesFile::rate);
      default -> throw InputFiles.refusal(file, line, SHAPE + ", not `" + name + "`");
    }
  }

  private void rules(int sectionLine) {
    if (events.next().getEventId() != Event.ID.SequenceStart) {
      throw InputFiles.refusal(file, sectionLine, RULE_SHAPE);
    }
    for (Event item = events.next();
        item.getEventId() != Event.ID.SequenceEnd;
        item = events.next()) {
      int start = YamlEvents.line(item);
      if (item.getEventId() != Event.ID.MappingStart) {
        throw InputFiles.refusal(file, start, RULE_SHAPE);
      }
      if (rules.size() == MAX_RULES) {
        throw InputFiles.refusal(file, start, "more than " + MAX_RULES + " rules");
      }
      var rule = new RuleFields(file, start);
      fields((name, line) -> rule.add(Entry.read(file, line, name, events)));
      rules.add(rule.toRule());
    }
  }

  private static BitSet ports(String text) {
    Matcher range = PORTS.matcher(text);
    int first = range.matches() ? Integer.parseInt(range.group(1)) : 0;
    int last = first == 0 || range.group(2) == null ? first : Integer.parseInt(range.group(2));
    if (first == 0 || last < first || last > MAX_PORT) {
      throw new BadInputException(
          "expected ports such as [2888, 5701-5703], from 1 to 65535, not `" + text + "`");
    }
    var some = new BitSet();
    some.set(first, last + 1);
    return some;
  }

  private static int rate(String text) {
    if (!text.matches("[1-9][0-9]{0,8}")) {
      throw new BadInputException("expected a number from 1 to 999999999, not `" + text + "`");
    }
    return Integer.parseInt(text);
  }

  /** A misspelt flag in one rule would leave the flag of the others never true, or never false. */
  private void checkAgainstOthers(Rule rule) {
    List<Rule> kin = rules.stream().filter(rule::sharesFlagWith).toList();
    if (rule.key().size() != kin.get(0).key().size()) {
      throw new BadInputException(
          rule.place() + ": its key must have as many parts as that of " + kin.get(0).place());
    }
    Action partner =
        switch (rule.action()) {
          case LOWER -> Action.RAISE;
          case RELEASE -> Action.HOLD;
          case CLEAR -> Action.GAUGE;
          case HOLD -> rule.moment() == Moment.DURING ? null : Action.RELEASE;
          default -> null;
        };
    if (partner != null
        && kin.stream()
            .noneMatch(other -> other.action() == partner && other.moment() != Moment.DURING)) {
      throw new BadInputException(
          rule.place() + ": it needs another rule with `" + partner + ": " + rule.flag() + "`");
    }
  }
}
