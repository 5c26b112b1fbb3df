package io.cutwatch.watch;

import io.cutwatch.model.BadInputException;
import java.util.HashMap;
import java.util.Iterator;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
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

  private final String file;
  private final Iterator<Event> events;
  private final Map<String, String> anchored = new HashMap<>();

  private YamlEvents(String yaml, String file) {
    this.file = file;
    LoadSettings settings = LoadSettings.builder().setCodePointLimit(MAX_BYTES).build();
    events = new Parse(settings).parseString(yaml).iterator();
  }

  /** Runs a reader over the events, and puts the file and line on any error of syntax. */
  public static <T> T parse(String yaml, String file, Function<YamlEvents, T> reader) {
    try {
      return reader.apply(new YamlEvents(yaml, file));
    } catch (MarkedYamlEngineException e) {
      throw notYaml(file, yaml, e);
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

  private static BadInputException notYaml(String file, String yaml, MarkedYamlEngineException e) {
    // An unclosed quote or a missing colon is noticed late; the context marks where it began.
    boolean noticedLate = e.getContext() != null && e.getContext().startsWith("while scanning a");
    int line = line(noticedLate ? e.getContextMark().or(e::getProblemMark) : e.getProblemMark());
    String source = yaml.lines().skip(line - 1L).findFirst().orElse("");
    String hint =
        source.contains("\"") ? " (put a value that has double quotes in single quotes)" : "";
    return InputFiles.refusal(file, line, "not valid YAML: " + e.getProblem() + hint);
  }
}
