package io.cutwatch.server.http;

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
import org.jspecify.annotations.Nullable;

/** A group of HTTP routes. Names travel in the query, never in the path, so any name will do. */
public interface Routes {
  /** Leaves it to the server when bytes are sent, and so when a status can no longer change. */
  ObjectWriter UNFLUSHED_JSON =
      Json.MAPPER.writer().without(StreamWriteFeature.FLUSH_PASSED_TO_STREAM.mappedFeature());

  void addTo(RoutesConfig routes);

  static String text(Context request, String name) {
    String value = request.queryParam(name);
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
    return request.queryParam(name) == null ? ifAbsent : number(request, name);
  }

  static @Nullable Long optionalNumber(Context request, String name) {
    return request.queryParam(name) == null ? null : number(request, name);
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
    String watch = request.queryParam("watch");
    if ((watch == null) == (request.queryParam("detection") == null)) {
      throw new BadInputException("give one of the query parameters \"detection\" and \"watch\"");
    }
    return new Question(
        run(request), watch, number(request, "detection", 0), request.queryParams("process"));
  }

  static <T> T body(Context request, Class<T> type) throws IOException {
    T value;
    try {
      value = Json.MAPPER.readValue(request.bodyAsBytes(), type);
    } catch (JsonProcessingException e) {
      throw new BadInputException("the request's body is not right: " + e.getOriginalMessage());
    }
    if (value == null) {
      throw new BadInputException("the request's body is null");
    }
    return value;
  }

  /** Writes it as it goes, so that no buffer has to hold the whole answer. */
  static void answer(Context request, Object value) {
    try {
      UNFLUSHED_JSON.writeValue(
          request.contentType(ContentType.JSON).res().getOutputStream(), value);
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
    request.contentType(ContentType.OCTET_STREAM).res().getOutputStream().write(bytes);
  }
}
