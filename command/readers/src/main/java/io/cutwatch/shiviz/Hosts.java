package io.cutwatch.shiviz;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import io.cutwatch.model.BadInputException;
import io.cutwatch.watch.InputFiles;
import io.cutwatch.watch.Names;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Numbers the hosts of a log, and reads the clocks that name them. */
final class Hosts {
  private final JsonFactory json = new JsonFactory();
  private final Map<String, Integer> bySpelling = new HashMap<>();
  private final Map<String, Integer> byName = new HashMap<>();
  private final List<String> names = new ArrayList<>();
  private long[] entries = new long[16];
  private final Numbering numbering;

  Hosts(Numbering numbering) {
    this.numbering = numbering;
  }

  Numbering numbering() {
    return numbering;
  }

  /** The entry as the log would write it. */
  int written(int host, int count) {
    return count > 0 && numbering.fromZero().contains(names.get(host)) ? count - 1 : count;
  }

  List<String> names() {
    return names;
  }

  String spell(int host) {
    return Names.spell(names.get(host));
  }

  boolean has(String spelling) {
    return bySpelling.containsKey(spelling);
  }

  int numberOf(String spelling) {
    Integer number = bySpelling.get(spelling);
    if (number == null) {
      if (InputFiles.hasStrayByte(spelling)) {
        throw new BadInputException("a host's name is " + InputFiles.STRAY_BYTE);
      }
      String name = Names.normalize(spelling, "a host's name");
      number = byName.computeIfAbsent(name, added -> names.size());
      if (number == names.size()) {
        names.add(name);
      }
      bySpelling.put(spelling, number);
    }
    return number;
  }

  Clock parseClock(String text, String owner) {
    // TLA+ prints a clock inside a string, with a backslash before each quote.
    boolean escaped = text.startsWith("\\\"", text.indexOf('"') - 1);
    Clock clock;
    try (JsonParser parser = json.createParser(escaped ? text.replace("\\\"", "\"") : text)) {
      clock = parser.nextToken() == JsonToken.START_OBJECT ? entries(parser, owner) : null;
      if (clock == null || parser.nextToken() != null) {
        throw notAClock(text);
      }
    } catch (JsonProcessingException e) {
      throw notAClock(text);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    for (int i = 1; i < clock.size(); i++) {
      if (clock.hostAt(i) == clock.hostAt(i - 1)) {
        throw new BadInputException("the clock has two entries for " + spell(clock.hostAt(i)));
      }
    }
    return clock;
  }

  private Clock entries(JsonParser parser, String owner) throws IOException {
    int size = 0;
    for (String host = parser.nextFieldName(); host != null; host = parser.nextFieldName()) {
      if (parser.nextToken() != JsonToken.VALUE_NUMBER_INT
          || parser.getNumberType() != JsonParser.NumberType.INT
          || parser.getIntValue() < 0) {
        throw new BadInputException(
            "the clock's entry for "
                + Names.excerpt(host)
                + " must be a whole number from 0 to "
                + Integer.MAX_VALUE);
      }
      int count = numbering.count(host, parser.getIntValue(), owner);
      if (count > 0) {
        if (size == entries.length) {
          entries = Arrays.copyOf(entries, 2 * size);
        }
        entries[size++] = Clock.entry(numberOf(host), count);
      }
    }
    return new Clock(Arrays.copyOf(entries, size));
  }

  private static BadInputException notAClock(String text) {
    return new BadInputException("the clock is not a JSON object: " + Names.excerpt(text));
  }
}
