package io.cutwatch.trace;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.cutwatch.model.BadInputException;
import io.cutwatch.watch.InputFiles;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;

/** Names the formats of other tools, for a file that has already been refused. */
public final class OtherFormats {
  private static final int HEAD_BYTES = 4096;
  private static final Pattern OWN = Pattern.compile("\"op\"\\s*:");

  private record Format(String name, String start) {}

  private static final List<Format> KNOWN =
      List.of(
          new Format("OpenTelemetry (OTLP) spans", "\\{\\s*\"resourceSpans\""),
          new Format("Jaeger spans", "\\{.*\"traceID\".*\"spans\""),
          new Format("Zipkin spans", "\\[\\s*\\{.*\"traceId\""),
          new Format("a Jepsen history", "[\\[(]?\\s*(#[\\w.]+)?\\{.*:type\\s+:invoke"),
          new Format("a Jepsen history", "\\[?\\s*\\{.*\"type\"\\s*:\\s*\"invoke\""),
          new Format("a Jepsen history", "\\d+\\s+:invoke\\s"));

  private OtherFormats() {}

  /** The refusal that names the file's real format, or else the given one. */
  public static BadInputException explain(Path file, BadInputException refusal) {
    if (!Files.isRegularFile(file)) {
      return refusal;
    }
    String head;
    try (InputStream in = Files.newInputStream(file)) {
      head = new String(in.readNBytes(HEAD_BYTES), UTF_8).replace("\uFEFF", "").strip();
    } catch (IOException alsoUnreadable) {
      return refusal;
    }
    for (Format format : OWN.matcher(head).find() ? List.<Format>of() : KNOWN) {
      if (Pattern.compile(format.start, Pattern.DOTALL).matcher(head).lookingAt()) {
        return InputFiles.refusal(
            file.toString(),
            1,
            "this looks like "
                + format.name
                + ", which `check` does not read. It takes a trace of sends, receives and flags'"
                + " changes, or a log with vector clocks");
      }
    }
    return refusal;
  }
}
