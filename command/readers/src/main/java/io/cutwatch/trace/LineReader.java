package io.cutwatch.trace;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.core.io.JsonEOFException;
import io.cutwatch.model.BadInputException;
import io.cutwatch.watch.InputFiles;
import io.cutwatch.watch.Names;
import java.io.CharConversionException;
import java.io.IOException;
import java.io.InputStream;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.List;
import java.util.function.Consumer;

/** Reads JSON Lines into {@link Line}s, and puts the file and line on every refusal. */
final class LineReader {
  /** Over 30,000 years, and far from overflowing a difference of two times in microseconds. */
  private static final double MAX_MILLIS = 1e15;

  private static final String UNCLOSED = "broken line: its JSON object is not closed on this line";

  private static final List<String> FIELDS =
      List.of("p", "op", "t", "msg", "flag", "value", "note", "holder");

  private static final JsonFactory JSON =
      JsonFactory.builder().enable(StreamReadFeature.USE_FAST_DOUBLE_PARSER).build();

  private final String file;
  private final Consumer<Line> consumer;
  private int line;
  private boolean insideLine;

  LineReader(String file, Consumer<Line> consumer) {
    this.file = file;
    this.consumer = consumer;
  }

  void readAll(InputStream in) throws IOException {
    try (JsonParser json = JSON.createParser(in)) {
      try {
        while (json.nextToken() != null) {
          readLine(json);
        }
      } catch (JsonProcessingException e) {
        throw notJson(e, json.currentLocation().getLineNr());
      } catch (BadInputException e) {
        throw InputFiles.refusal(file, line, String.valueOf(e.getMessage()));
      }
    } catch (CharConversionException e) {
      throw InputFiles.refusal(file, line + 1L, "not valid UTF-8");
    }
  }

  private BadInputException notJson(JsonProcessingException e, int noticedOnLine) {
    if (insideLine && (noticedOnLine > line || e instanceof JsonEOFException)) {
      return InputFiles.refusal(file, line, UNCLOSED);
    }
    // Jackson goes on to name its own settings and sources, which mean nothing to a user.
    String cause = e.getOriginalMessage().split(": enable `|: maybe a | \\(for |, from `", 2)[0];
    String hint = line == 0 ? " (a ShiViz or GoVector log needs --flags)" : "";
    return InputFiles.refusal(file, noticedOnLine, "not valid JSON: " + cause + hint);
  }

  private void readLine(JsonParser json) throws IOException {
    int previous = line;
    line = json.currentTokenLocation().getLineNr();
    if (line == previous || !json.isExpectedStartObjectToken()) {
      throw new BadInputException("a line must be exactly one JSON object");
    }
    insideLine = true;
    Line fields = new Line(line);
    int given = 0;
    for (String field = json.nextFieldName(); field != null; field = json.nextFieldName()) {
      // Jackson's own check for duplicates makes a set for each line.
      int known = FIELDS.indexOf(field);
      if (known >= 0) {
        if ((given & 1 << known) != 0) {
          throw new BadInputException("the field \"" + field + "\" is given twice");
        }
        given |= 1 << known;
      }
      if (json.nextToken() == JsonToken.VALUE_NULL && !field.equals("value")) {
        continue;
      }
      switch (field) {
        case "p" -> fields.process = text(json);
        case "op" -> fields.op = text(json);
        case "flag" -> fields.flag = text(json);
        case "value" -> readValue(json, fields);
        case "msg" -> fields.message = messageId(json);
        case "note" -> fields.note = text(json);
        case "holder" -> fields.holder = messageId(json);
        case "t" -> fields.micros = micros(json);
        default -> json.skipChildren();
      }
    }
    if (json.currentTokenLocation().getLineNr() != line) {
      throw new BadInputException(UNCLOSED);
    }
    insideLine = false;
    consumer.accept(fields);
  }

  private static String text(JsonParser json) throws IOException {
    if (!json.hasToken(JsonToken.VALUE_STRING)) {
      throw wrongType(json, "a string");
    }
    return json.getText();
  }

  private static String messageId(JsonParser json) throws IOException {
    if (!json.hasToken(JsonToken.VALUE_NUMBER_INT) && !json.hasToken(JsonToken.VALUE_STRING)) {
      throw wrongType(json, "a string or an integer");
    }
    return json.getText();
  }

  private static void readValue(JsonParser json, Line fields) throws IOException {
    fields.change =
        switch (json.currentToken()) {
          case VALUE_TRUE -> Op.RAISE;
          case VALUE_FALSE -> Op.LOWER;
          case VALUE_NUMBER_INT -> Op.SET_GAUGE;
          case VALUE_NULL -> Op.CLEAR_GAUGE;
          default -> throw wrongType(json, "true or false, or for a gauge a whole number or null");
        };
    if (fields.change == Op.SET_GAUGE) {
      if (json.getNumberType() == JsonParser.NumberType.BIG_INTEGER) {
        throw wrongType(json, "a number that fits in 64 bits with a sign");
      }
      fields.gaugeValue = json.getLongValue();
    }
  }

  private static long micros(JsonParser json) throws IOException {
    if (!json.currentToken().isNumeric()) {
      throw wrongType(json, "a number of milliseconds");
    }
    double millis = json.getDoubleValue();
    if (Math.abs(millis) > MAX_MILLIS) {
      throw new BadInputException("\"t\" is out of range: it is in milliseconds, up to 1e15");
    }
    if (Math.abs(millis) < 1e9) {
      return Math.round(millis * 1000);
    }
    // A double cannot hold the microseconds of every large time.
    return new BigDecimal(json.getText())
        .movePointRight(3)
        .setScale(0, RoundingMode.HALF_UP)
        .longValue();
  }

  private static BadInputException wrongType(JsonParser json, String expected) throws IOException {
    String found =
        switch (json.currentToken()) {
          case START_OBJECT -> "an object";
          case START_ARRAY -> "a list";
          case VALUE_STRING -> "the string " + Names.excerpt(json.getText());
          default -> json.getText();
        };
    return new BadInputException(
        '"' + json.currentName() + "\" must be " + expected + ", not " + found);
  }
}
