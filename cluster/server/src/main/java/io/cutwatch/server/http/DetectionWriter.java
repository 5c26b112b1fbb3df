package io.cutwatch.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonGenerator;
import io.cutwatch.api.PackedDetections;
import io.cutwatch.api.Reported;
import io.cutwatch.ledger.RecordedDetection;
import io.javalin.http.ContentType;
import io.javalin.http.Context;
import io.javalin.http.Header;
import java.io.BufferedOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;

/** Writes stored detections into an answer, one at a time, packed or as JSON. */
final class DetectionWriter {
  private final Context request;
  private final boolean packed;
  private final DataOutputStream out;

  DetectionWriter(Context request) throws IOException {
    this.request = request;
    packed = PackedDetections.MEDIA_TYPE.equals(request.header(Header.ACCEPT));
    out = new DataOutputStream(new BufferedOutputStream(AccessGuard.bodyOf(request)));
  }

  /** Writes the whole answer. */
  void writePage(List<RecordedDetection> page) throws IOException {
    request.contentType(packed ? PackedDetections.MEDIA_TYPE : ContentType.JSON);
    if (packed) {
      writePacked(page);
    } else {
      try (JsonGenerator json = Routes.UNFLUSHED_JSON.createGenerator((OutputStream) out)) {
        json.disable(JsonGenerator.Feature.AUTO_CLOSE_JSON_CONTENT);
        json.writeStartArray();
        for (RecordedDetection found : page) {
          Routes.UNFLUSHED_JSON.writeValue(json, reported(found));
        }
        json.writeEndArray();
      }
    }
    out.flush();
  }

  void beginStream() throws IOException {
    request.contentType(packed ? PackedDetections.MEDIA_TYPE : "text/event-stream; charset=utf-8");
    writeEvents(List.of());
  }

  /** With no detections, it writes a sign of life. */
  void writeEvents(List<RecordedDetection> page) throws IOException {
    if (packed && page.isEmpty()) {
      PackedDetections.writeSignOfLife(out);
    } else if (packed) {
      writePacked(page);
    } else if (page.isEmpty()) {
      out.write(":\n\n".getBytes(UTF_8));
    } else {
      for (RecordedDetection found : page) {
        out.write(("id: " + found.sequence() + "\ndata: ").getBytes(UTF_8));
        Routes.UNFLUSHED_JSON.writeValue((OutputStream) out, reported(found));
        out.write("\n\n".getBytes(UTF_8));
      }
    }
    out.flush();
  }

  private void writePacked(List<RecordedDetection> page) throws IOException {
    for (RecordedDetection found : page) {
      PackedDetections.write(out, found.sequence(), found.instance(), found.bytes());
    }
  }

  private static Reported reported(RecordedDetection found) {
    return new Reported(found.sequence(), found.detection());
  }
}
