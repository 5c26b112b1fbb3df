package io.cutwatch.watch;

import io.cutwatch.model.BadInputException;
import java.util.HashMap;
import java.util.Iterator;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.snakeyaml.engine.v2.api.LoadSettings;
import org.snakeyaml.engine.v2.api.lowlevel.Parse;
import org.snakeyaml.engine.v2.events.AliasEvent;
import org.snakeyaml.engine.v2.events.Event;
import org.snakeyaml.engine.v2.events.ScalarEvent;
import org.snakeyaml.engine.v2.exceptions.Mark;
import org.snakeyaml.engine.v2.exceptions.MarkedYamlEngineException;
import org.snakeyaml.engine.v2.exceptions.ReaderException;
import org.snakeyaml.engine.v2.exceptions.YamlEngineException;

/**
 * A YAML file as the parser's events, where every scalar is still text: {@code 007} and {@code no}
 * stay what the user wrote.
 */
public final class YamlEvents {
  public static final int MAX_BYTES = 16 << 20;

  private static final String STRING_TAG = "tag:yaml.org,2002:str";
  private static final Pattern LEADING_TAG = Pattern.compile("^[^:]*:\\s+!(?!!str\\s)");
  private static final Pattern BRACKET_IN_BRACES = Pattern.compile("^[^{]*+\\{.*\\]@");
  private static final Pattern FALSE_SPACE =
      Pattern.compile("(?m)^(?: *+|[^:#\\r\\n]*+:)[\\p{Zs}&&[^ ]]");

  private final String file;
  private final String tagAdvice;
  private final Iterator<Event> events;
  private final Map<String, String> anchored = new HashMap<>();

  private YamlEvents(String yaml, String file, String tagAdvice) {
    this.file = file;
    this.tagAdvice = tagAdvice;
    LoadSettings settings = LoadSettings.builder().setCodePointLimit(MAX_BYTES).build();
    events = new Parse(settings).parseString(yaml).iterator();
  }

  /**
   * Runs a reader over the events, and puts the file and line on any error of syntax.
   *
   * @param tagAdvice what to write in place of a leading {@code !}
   */
  public static <T> T parse(
      String yaml, String file, String tagAdvice, Function<YamlEvents, T> reader) {
    try {
      return read(yaml, file, tagAdvice, reader);
    } catch (BadInputException e) {
      Matcher space = FALSE_SPACE.matcher(yaml);
      if (!space.find()) {
        throw e;
      }
      throw new BadInputException(
          e.getMessage()
              + "; line "
              + yaml.substring(0, space.end()).lines().count()
              + " has a no-break or other special space where YAML needs a plain one");
    }
  }

  private static <T> T read(
      String yaml, String file, String tagAdvice, Function<YamlEvents, T> reader) {
    try {
      return reader.apply(new YamlEvents(yaml, file, tagAdvice));
    } catch (MarkedYamlEngineException e) {
      throw notYaml(file, yaml, tagAdvice, e);
    } catch (ReaderException e) {
      String before = yaml.substring(0, Math.max(0, yaml.indexOf(e.getCodePoint())));
      throw InputFiles.refusal(
          file,
          1 + before.chars().filter(c -> c == '\n').count(),
          String.format("YAML does not allow the character U+%04X", e.getCodePoint()));
    } catch (YamlEngineException e) {
      throw new BadInputException(file + ": not valid YAML: " + e.getMessage());
    }
  }

  public boolean hasNext() {
    return events.hasNext();
  }

  public Event next() {
    return events.next();
  }

  /** The text of a scalar or of an alias for one. Anything else is refused at this line. */
  public String text(Event event, int line, String otherwise) {
    if (event instanceof ScalarEvent scalar) {
      if (!scalar.getTag().orElse(STRING_TAG).equals(STRING_TAG)) {
        throw tagged(file, line(scalar), tagAdvice);
      }
      if (InputFiles.hasStrayByte(scalar.getValue())) {
        throw InputFiles.refusal(file, line(scalar), InputFiles.STRAY_BYTE);
      }
      scalar.getAnchor().ifPresent(anchor -> anchored.put(anchor.getValue(), scalar.getValue()));
      return scalar.getValue();
    }
    if (event instanceof AliasEvent alias) {
      String text = anchored.get(alias.getAlias().getValue());
      if (text == null) {
        throw InputFiles.refusal(file, line, "not valid YAML: unknown alias *" + alias.getAlias());
      }
      return text;
    }
    throw InputFiles.refusal(file, line, otherwise);
  }

  public static int line(Event event) {
    return line(event.getStartMark());
  }

  private static int line(Optional<Mark> mark) {
    return mark.map(at -> at.getLine() + 1).orElse(1);
  }

  private static BadInputException tagged(String file, int line, String advice) {
    return InputFiles.refusal(
        file, line, "YAML takes a leading ! as a tag, and would drop it; " + advice);
  }

  private static BadInputException notYaml(
      String file, String yaml, String tagAdvice, MarkedYamlEngineException e) {
    // An unclosed quote or a missing colon is noticed late; the context marks where it began.
    boolean noticedLate = e.getContext() != null && e.getContext().startsWith("while scanning a");
    int line = line(noticedLate ? e.getContextMark().or(e::getProblemMark) : e.getProblemMark());
    String source = yaml.lines().skip(line - 1L).findFirst().orElse("");
    if (LEADING_TAG.matcher(source).find()) {
      return tagged(file, line, tagAdvice);
    }
    String hint = "";
    if (source.contains("\"")) {
      hint = " (put a value that has double quotes in single quotes)";
    } else if (BRACKET_IN_BRACES.matcher(source).find()) {
      hint = " (between braces, put a value that has brackets in single quotes)";
    }
    return InputFiles.refusal(file, line, "not valid YAML: " + e.getProblem() + hint);
  }
}
