package io.cutwatch.api;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectWriter;
import com.fasterxml.jackson.databind.SerializationFeature;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;

/** Writes a report as JSON with every detection in it, in flat memory, however many there are. */
public final class FullReport {

  private static final ObjectWriter WRITER =
      Json.MAPPER.writer().without(SerializationFeature.FLUSH_AFTER_WRITE_VALUE);

  private FullReport() {}

  /** Returns the report that was written, without its detections. */
  public static Report write(Debugger debugger, String run, OutputStream out) throws IOException {
    Report report = debugger.report(run, 0);
    write(debugger, report, (watch, page) -> page, Map.of(), out);
    return report;
  }

  /**
   * Writes this report, with each batch of a watch's detections as {@code amend} returns it, and
   * with further fields after the watches.
   */
  public static void write(
      Debugger debugger,
      Report report,
      BiFunction<WatchReport, List<Reported>, List<Reported>> amend,
      Map<String, ?> fields,
      OutputStream out)
      throws IOException {
    try (JsonGenerator json = Json.MAPPER.createGenerator(out)) {
      // A report that breaks off must not pass for a whole one.
      json.disable(JsonGenerator.Feature.AUTO_CLOSE_JSON_CONTENT);
      openWithFieldsExcept("watches", report.withGapsUpTo(0), json);
      for (WatchReport watch : report.watches()) {
        openWithFieldsExcept("detections", watch, json);
        // In batches, since to amend may take a pass over the histories.
        var pages = new DetectionPages(debugger, report.run(), watch);
        for (List<Reported> page = pages.nextBatch(); !page.isEmpty(); page = pages.nextBatch()) {
          for (Reported detection : watch.besideBreaches(amend.apply(watch, page))) {
            WRITER.writeValue(json, detection);
          }
        }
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
}
