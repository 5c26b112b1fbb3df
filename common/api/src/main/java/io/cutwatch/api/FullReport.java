package io.cutwatch.api;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectWriter;
import com.fasterxml.jackson.databind.SerializationFeature;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.UnaryOperator;

/** Writes a report as JSON with every detection in it, in flat memory, however many there are. */
public final class FullReport {

  private static final ObjectWriter WRITER =
      Json.MAPPER.writer().without(SerializationFeature.FLUSH_AFTER_WRITE_VALUE);

  private FullReport() {}

  /** Returns the report that was written, without its detections. */
  public static Report write(Debugger debugger, String run, OutputStream out) throws IOException {
    Report report = debugger.report(run, 0);
    write(debugger, report, watch -> found -> found, Map.of(), out);
    return report;
  }

  /**
   * Writes this report, with each detection as its watch's amender returns it, and with further
   * fields after the watches.
   */
  public static void write(
      Debugger debugger,
      Report report,
      Function<WatchReport, UnaryOperator<Reported>> amenders,
      Map<String, ?> fields,
      OutputStream out)
      throws IOException {
    try (JsonGenerator json = Json.MAPPER.createGenerator(out)) {
      // A report that breaks off must not pass for a whole one.
      json.disable(JsonGenerator.Feature.AUTO_CLOSE_JSON_CONTENT);
      openWithFieldsExcept("watches", report.withGapsUpTo(0), json);
      for (WatchReport watch : report.watches()) {
        openWithFieldsExcept("detections", watch, json);

        UnaryOperator<Reported> amend = amenders.apply(watch);
        var pages = new DetectionPages(debugger, report.run(), watch);
        for (List<Reported> page = pages.next(); !page.isEmpty(); page = pages.next()) {
          for (Reported detection : watch.besideBreaches(page.stream().map(amend).toList())) {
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
