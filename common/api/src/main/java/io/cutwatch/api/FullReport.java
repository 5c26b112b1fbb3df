package io.cutwatch.api;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectWriter;
import com.fasterxml.jackson.databind.SerializationFeature;
import io.cutwatch.os.Daemons;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BiFunction;
import java.util.function.UnaryOperator;

/** Writes a report as JSON with every detection in it, in flat memory, however many there are. */
public final class FullReport {
  private static final int PAGE = 2_000;
  private static final ObjectWriter WRITER =
      Json.MAPPER.writer().without(SerializationFeature.FLUSH_AFTER_WRITE_VALUE);

  private FullReport() {}

  /** Returns the report that was written, without its detections. */
  public static Report write(Debugger debugger, String run, OutputStream out) throws IOException {
    return write(debugger, run, (watch, page) -> page, Map.of(), out);
  }

  /**
   * The same, with each page of a watch's detections as {@code amend} returns it, and with further
   * fields after the watches.
   */
  public static Report write(
      Debugger debugger,
      String run,
      BiFunction<WatchReport, List<Reported>, List<Reported>> amend,
      Map<String, ?> fields,
      OutputStream out)
      throws IOException {
    Report report = debugger.report(run, 0);
    try (JsonGenerator json = Json.MAPPER.createGenerator(out)) {
      // A report that breaks off must not pass for a whole one.
      json.disable(JsonGenerator.Feature.AUTO_CLOSE_JSON_CONTENT);
      openWithFieldsExcept("watches", report.withGapsUpTo(0), json);
      for (WatchReport watch : report.watches()) {
        openWithFieldsExcept("detections", watch, json);
        writeDetections(
            debugger, run, watch, page -> watch.besideBreaches(amend.apply(watch, page)), json);
        json.writeEndArray();
        json.writeEndObject();
      }
      json.writeEndArray();
      for (Map.Entry<String, ?> field : fields.entrySet()) {
        json.writeFieldName(field.getKey());
        WRITER.writeValue(json, field.getValue());
      }
      json.writeEndObject();
      json.writeRaw('\n');
    }
    return report;
  }

  private static void openWithFieldsExcept(String array, Object value, JsonGenerator json)
      throws IOException {
    json.writeStartObject();
    for (Map.Entry<String, JsonNode> field : Json.MAPPER.valueToTree(value).properties()) {
      if (!field.getKey().equals(array)) {
        json.writeFieldName(field.getKey());
        WRITER.writeValue(json, field.getValue());
      }
    }
    json.writeArrayFieldStart(array);
  }

  /** Each page is fetched while the one before it is written. */
  private static void writeDetections(
      Debugger debugger,
      String run,
      WatchReport watch,
      UnaryOperator<List<Reported>> amend,
      JsonGenerator json)
      throws IOException {
    long left = watch.detectionCount();
    List<Reported> page = page(debugger, run, watch, 0, left);
    while (!page.isEmpty()) {
      left -= page.size();
      long after = page.get(page.size() - 1).sequence();
      long wanted = left;
      CompletableFuture<List<Reported>> next =
          CompletableFuture.supplyAsync(
              () -> page(debugger, run, watch, after, wanted),
              wanted == 0 ? Runnable::run : task -> Daemons.start("report", task));
      for (Reported detection : amend.apply(page)) {
        WRITER.writeValue(json, detection);
      }
      try {
        page = next.join();
      } catch (CompletionException e) {
        throw e.getCause() instanceof RuntimeException cause ? cause : e;
      }
    }
  }

  /** Empty only if none are left. */
  private static List<Reported> page(
      Debugger debugger, String run, WatchReport watch, long after, long left) {
    if (left == 0) {
      return List.of();
    }
    List<Reported> page = debugger.detections(run, watch.name(), after, (int) Math.min(left, PAGE));
    if (page.isEmpty()) {
      throw new DebuggerException("watch " + watch.name() + " was removed during the report");
    }
    return page;
  }
}
