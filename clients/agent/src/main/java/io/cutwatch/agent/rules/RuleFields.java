package io.cutwatch.agent.rules;

import io.cutwatch.model.BadInputException;
import io.cutwatch.watch.InputFiles;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;

/** Makes a rule of the fields of one YAML map. */
final class RuleFields {
  private static final List<String> DETAILS = List.of("if", "key", "value", "note");

  private final String file;
  private final int line;
  private final Map<String, Entry> entries = new LinkedHashMap<>();

  RuleFields(String file, int line) {
    this.file = file;
    this.line = line;
  }

  void add(Entry entry) {
    List<String> known = new ArrayList<>(names(Action.values()));
    known.addAll(names(Moment.values()));
    known.addAll(DETAILS);
    if (!known.contains(entry.name())) {
      throw entry.refusal("a rule has no `" + entry.name() + "`, only " + String.join(", ", known));
    }
    if (entries.put(entry.name(), entry) != null) {
      throw entry.refusal("this rule has `" + entry.name() + "` twice");
    }
  }

  Rule toRule() {
    Action action = theOne(Action.values());
    Moment moment = theOne(Moment.values());
    Member member = entry(moment).one(text -> fitting(Member.parse(text), moment));
    if (moment == Moment.DURING && action != Action.HOLD) {
      throw entry(moment).refusal("only a `hold` can last `during` a call");
    }
    if (entries.containsKey("value") != (action == Action.GAUGE)) {
      throw refusal("a `gauge` needs a `value`, and no other rule takes one");
    }
    Function<String, Operand> operand = text -> fitting(Operand.parse(text), moment);
    return new Rule(
        InputFiles.place(file, line),
        action,
        entry(action).one(Function.identity()),
        moment,
        member,
        each("if", text -> fitting(Comparison.parse(text), moment)),
        each("key", operand),
        action == Action.GAUGE ? entry("value").one(operand.andThen(RuleFields::number)) : null,
        each("note", operand));
  }

  private static Operand number(Operand operand) {
    operand.requireNumber();
    return operand;
  }

  private static Member fitting(Member member, Moment moment) {
    if (moment == Moment.WRITE && member.parameters() != null) {
      throw new BadInputException("`write` takes a field, and not a method");
    }
    if (member.isConstructor() && moment != Moment.RETURN) {
      throw new BadInputException("a constructor can have rules only at its `return`");
    }
    String classFile = member.type().replace('.', '/') + ".class";
    if (ClassLoader.getPlatformClassLoader().getResource(classFile) != null) {
      throw new BadInputException(member.type() + " is of the JDK, so name one of its callers");
    }
    return member;
  }

  private static Comparison fitting(Comparison test, Moment moment) {
    fitting(test.left(), moment);
    fitting(test.right(), moment);
    return test;
  }

  private static Operand fitting(Operand operand, Moment moment) {
    if ((operand.startsAt(Operand.RESULT) && moment != Moment.RETURN)
        || (operand.startsAt(Operand.THROWN) && moment != Moment.THROW)
        || (operand.startsAt(Operand.VALUE) && moment != Moment.WRITE)
        || (operand.argument() > 0 && moment == Moment.WRITE)) {
      throw new BadInputException("a rule with `" + moment + "` has no " + operand.root());
    }
    return operand;
  }

  private <T> List<T> each(String name, Function<String, T> parser) {
    return entries.containsKey(name) ? entry(name).each(parser) : List.of();
  }

  private Entry entry(Object name) {
    return Objects.requireNonNull(entries.get(name.toString()));
  }

  private <T> T theOne(T[] choices) {
    List<T> given =
        Arrays.stream(choices).filter(choice -> entries.containsKey(choice.toString())).toList();
    if (given.size() != 1) {
      throw refusal("a rule needs exactly one of " + String.join(", ", names(choices)));
    }
    return given.get(0);
  }

  private static List<String> names(Object[] choices) {
    return Arrays.stream(choices).map(Object::toString).toList();
  }

  private BadInputException refusal(String cause) {
    return InputFiles.refusal(file, line, cause);
  }
}
