package io.cutwatch.watch;

import io.cutwatch.model.BadInputException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.Reader;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.snakeyaml.engine.v2.api.LoadSettings;
import org.snakeyaml.engine.v2.api.YamlUnicodeReader;
import org.snakeyaml.engine.v2.api.lowlevel.Parse;
import org.snakeyaml.engine.v2.events.AliasEvent;
import org.snakeyaml.engine.v2.events.Event;
import org.snakeyaml.engine.v2.events.ScalarEvent;
import org.snakeyaml.engine.v2.exceptions.Mark;
import org.snakeyaml.engine.v2.exceptions.MarkedYamlEngineException;
import org.snakeyaml.engine.v2.exceptions.ReaderException;
import org.snakeyaml.engine.v2.exceptions.YamlEngineException;

/**
 * Reads a YAML map from each watch's name to its condition. It works on the parser's events, where
 * every scalar is still text: {@code 007} and {@code no} stay what the user wrote.
 */
public final class WatchesFile {
  public static final int MAX_BYTES = 16 << 20;
  public static final int MAX_WATCHES = 10_000;

  private static final String SHAPE = "expected a map with lines of the form `name: condition`";

  private final String file;
  private final Iterator<Event> events;
  private final Map<String, String> anchored = new HashMap<>();
  private final Map<String, Integer> lineOfName = new HashMap<>();
  private final List<Watch> watches = new ArrayList<>();

  private WatchesFile(String file, String yaml) {
    this.file = file;
    LoadSettings settings = LoadSettings.builder().setCodePointLimit(MAX_BYTES).build();
    events = new Parse(settings).parseString(yaml).iterator();
  }

  /**
   * Returns the watches in the file's order.
   *
   * @throws BadInputException naming the file, the line and the cause
   */
  public static List<Watch> read(Path file) {
    try (InputStream in = Files.newInputStream(file)) {
      byte[] bytes = in.readNBytes(MAX_BYTES + 1);
      if (bytes.length > MAX_BYTES) {
        throw new BadInputException(file + ": a watches file has at most " + MAX_BYTES + " bytes");
      }
      return parse(decode(bytes, file), file.toString());
    } catch (IOException e) {
      throw InputFiles.unreadable(file, e);
    }
  }

  /** Like {@link #read}, for text in hand. {@code file} names it in errors. */
  public static List<Watch> parse(String yaml, String file) {
    try {
      return new WatchesFile(file, yaml).documents();
    } catch (MarkedYamlEngineException e) {
      throw notYaml(file, yaml, e);
    } catch (ReaderException e) {
      throw InputFiles.refusal(
          file,
          lineAfter(yaml.substring(0, Math.max(0, yaml.indexOf(e.getCodePoint())))),
          String.format("YAML does not allow the character U+%04X", e.getCodePoint()));
    } catch (YamlEngineException e) {
      throw new BadInputException(file + ": not valid YAML: " + e.getMessage());
    }
  }

  private static String decode(byte[] bytes, Path file) throws IOException {
    StringBuilder text = new StringBuilder(bytes.length);
    try (Reader reader = new YamlUnicodeReader(new ByteArrayInputStream(bytes))) {
      // A character at a time, so that the text stops on the line of a bad byte.
      for (int c = reader.read(); c >= 0; c = reader.read()) {
        text.append((char) c);
      }
    } catch (CharacterCodingException e) {
      throw InputFiles.refusal(file.toString(), lineAfter(text), "not valid UTF-8");
    }
    return text.toString();
  }

  private static long lineAfter(CharSequence text) {
    return 1 + text.chars().filter(c -> c == '\n').count();
  }

  private static BadInputException notYaml(String file, String yaml, MarkedYamlEngineException e) {
    // An unclosed quote or a missing colon is noticed late; the context marks where it began.
    boolean noticedLate = e.getContext() != null && e.getContext().startsWith("while scanning a");
    int line = line(noticedLate ? e.getContextMark().or(e::getProblemMark) : e.getProblemMark());
    String source = yaml.lines().skip(line - 1L).findFirst().orElse("");
    String hint =
        source.contains("\"") ? " (put a condition that has double quotes in single quotes)" : "";
    return InputFiles.refusal(file, line, "not valid YAML: " + e.getProblem() + hint);
  }

  private List<Watch> documents() {
    while (events.hasNext()) {
      Event event = events.next();
      switch (event.getEventId()) {
        case MappingStart -> entries();
        case StreamStart, StreamEnd, DocumentStart, DocumentEnd -> {}
        default -> {
          if (!(event instanceof ScalarEvent empty && empty.getValue().isEmpty())) {
            throw InputFiles.refusal(file, line(event.getStartMark()), SHAPE);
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
      int line = line(key.getStartMark());
      String name = text(key, line, "a watch's name must be text");
      String condition =
          text(
              events.next(),
              line,
              "watch " + Names.excerpt(name) + ": its condition must be text, not a list or a map");
      // Read on first: in `"a b"@c` YAML sees only `a b`, and its error is the one that helps.
      key = events.next();
      if (watches.size() == MAX_WATCHES) {
        throw InputFiles.refusal(file, line, "more than " + MAX_WATCHES + " watches");
      }
      Watch watch = Watch.parse(name, condition, InputFiles.place(file, line));
      Integer first = lineOfName.putIfAbsent(watch.spec().name(), line);
      if (first != null) {
        throw watch.refusal("duplicate name: it is given twice, first on line " + first);
      }
      watches.add(watch);
    }
  }

  private String text(Event event, int line, String otherwise) {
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

  private static int line(Optional<Mark> mark) {
    return mark.map(at -> at.getLine() + 1).orElse(1);
  }
}
