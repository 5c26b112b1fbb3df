package io.cutwatch.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamWriteFeature;
import com.fasterxml.jackson.databind.ObjectWriter;
import io.cutwatch.api.Json;
import io.cutwatch.model.BadInputException;
import io.cutwatch.model.HistoryIds;
import io.cutwatch.node.peers.Question;
import io.cutwatch.node.requests.Inputs;
import io.cutwatch.watch.Names;
import io.javalin.config.RoutesConfig;
import io.javalin.http.ContentType;
import io.javalin.http.Context;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.CharsetEncoder;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.eclipse.jetty.util.Fields;
import org.eclipse.jetty.util.UrlEncoded;
import org.jspecify.annotations.Nullable;

/** A group of HTTP routes. Names travel in the query, never in the path, so any name will do. */
public interface Routes {
  /** Leaves it to the server when bytes are sent, and so when a status can no longer change. */
  ObjectWriter UNFLUSHED_JSON =
      Json.MAPPER.writer().without(StreamWriteFeature.FLUSH_PASSED_TO_STREAM.mappedFeature());

  void addTo(RoutesConfig routes);

  /** Javalin would decode it in the charset of the body, and pass over what it cannot decode. */
  private static Fields query(Context request) {
    String query = Objects.requireNonNullElse(request.queryString(), "");
    var fields = new Fields(/* caseSensitive= */ true);
    try {
      UrlEncoded.decodeUtf8To(query, 0, query.length(), fields);
    } catch (IllegalArgumentException e) {
      throw new BadInputException("the query is not percent-encoded UTF-8");
    }
    return fields;
  }

  /** The same for two requests that differ at most in their bodies, and in how they are spelt. */
  static String target(Context request) {
    Map<String, List<String>> parameters = new TreeMap<>(query(request).toMultiMap());
    parameters.put("project", List.of(ProjectGuard.project(request)));
    return request.method().name() + " " + request.path() + Json.MAPPER.valueToTree(parameters);
  }

  static @Nullable String optionalText(Context request, String name) {
    return query(request).getValue(name);
  }

  static String text(Context request, String name) {
    String value = optionalText(request, name);
    if (value == null) {
      throw new BadInputException("the query parameter \"" + name + "\" is missing");
    }
    return value;
  }

  /** In NFC, as probes and commands spell it. */
  static String run(Context request) {
    return Names.normalize(text(request, "run"), "a run's name");
  }

  static long number(Context request, String name) {
    return parseNumber(name, text(request, name));
  }

  static long number(Context request, String name, long ifAbsent) {
    return optionalText(request, name) == null ? ifAbsent : number(request, name);
  }

  static @Nullable Long optionalNumber(Context request, String name) {
    return optionalText(request, name) == null ? null : number(request, name);
  }

  static long parseNumber(String name, String text) {
    try {
      return Long.parseLong(text);
    } catch (NumberFormatException e) {
      throw new BadInputException(name + " is a whole number, not " + Names.excerpt(text));
    }
  }

  static int count(Context request, String name, int ifAbsent) {
    long value = number(request, name, ifAbsent);
    Inputs.checkRange(name, value, 0, Integer.MAX_VALUE);
    return (int) value;
  }

  static Question question(Context request) {
    String watch = optionalText(request, "watch");
    if ((watch == null) == (optionalText(request, "detection") == null)) {
      throw new BadInputException("give one of the query parameters \"detection\" and \"watch\"");
    }
    return new Question(
        run(request),
        watch,
        number(request, "detection", 0),
        query(request).getValuesOrEmpty("process"));
  }

  static <T> T body(Context request, Class<T> type) throws IOException {
    T value;
    try {
      value = Json.MAPPER.readValue(request.bodyAsBytes(), type);
      requireWholeCharacters(request.bodyAsBytes());
    } catch (JsonProcessingException e) {
      throw new BadInputException("the request's body is not right: " + e.getOriginalMessage());
    }
    if (value == null) {
      throw new BadInputException("the request's body is null");
    }
    return value;
  }

  /** JSON can escape half a surrogate pair, which no stored form can hold. */
  private static void requireWholeCharacters(byte[] json) throws IOException {
    CharsetEncoder encoder = UTF_8.newEncoder();
    try (JsonParser parser = Json.MAPPER.createParser(json)) {
      while (parser.nextToken() != null) {
        if (!encoder.canEncode(parser.getText())) {
          throw new BadInputException("the request's body has half a surrogate pair");
        }
      }
    }
  }

  /** Writes it as it goes, so that no buffer has to hold the whole answer. */
  static void answer(Context request, Object value) {
    try {
      UNFLUSHED_JSON.writeValue(AccessGuard.bodyOf(request.contentType(ContentType.JSON)), value);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Reads a stretch of a history. */
  interface HistoryReader {
    byte[] read(String run, long history, long offset, int length);
  }

  static void answerWithHistory(Context request, HistoryReader reader) throws IOException {
    long history = HistoryIds.parse(text(request, "history"));
    long offset = number(request, "offset", 0);
    long length = number(request, "length");
    Inputs.checkStretch(offset, length);
    byte[] bytes = reader.read(run(request), history, offset, (int) length);
    AccessGuard.bodyOf(request.contentType(ContentType.OCTET_STREAM)).write(bytes);
  }
}
