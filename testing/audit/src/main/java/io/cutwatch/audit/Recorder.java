package io.cutwatch.audit;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.BufferedReader;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** Follows the stream of every node, polls every node, and writes down all that goes either way. */
final class Recorder {
  private static final double POLL_SECONDS = 0.25;

  /**
   * A request and its answer, or something that the audit did.
   *
   * @param kind {@code stream}, {@code report}, {@code page}, {@code final}, {@code change}, {@code
   *     status} or {@code act}
   */
  record Entry(String kind, String node, long askedMicros, long answeredMicros, JsonNode body) {}

  private final Http http;
  private final String run;
  private final RecordFile file;
  private final ExecutorService threads = Executors.newCachedThreadPool();
  private final List<String> refusals = new ArrayList<>();
  private volatile boolean stopped;

  Recorder(Http http, String run, Path record) throws IOException {
    this.http = http;
    this.run = run;
    file = new RecordFile(record);
  }

  void follow(Server node) {
    threads.execute(() -> stream(node));
    threads.execute(() -> poll(node));
  }

  void write(String kind, String node, long askedMicros, Object body) {
    try {
      append(kind, node, askedMicros, Http.JSON.writeValueAsString(body));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** The lock keeps the entries in the order of their times. */
  private synchronized void append(String kind, String node, long askedMicros, String json) {
    if (!stopped) {
      String source = "{\"kind\":\"" + kind + "\",\"node\":\"" + node + "\",\"askedMicros\":";
      String times = askedMicros + ",\"answeredMicros\":" + Time.micros();
      file.add(source + times + ",\"body\":" + json + "}\n");
    }
  }

  /** Returns the answers that blamed a proper request or owned to a failure. */
  synchronized List<String> stop() throws IOException {
    stopped = true;
    threads.shutdownNow();
    file.close();
    return List.copyOf(refusals);
  }

  private void stream(Server node) {
    long last = 0;
    do {
      long asked = Time.micros();
      String path = "stream?run=" + run + "&after=" + last;
      try (BufferedReader events = lines(http.open(node, path).getInputStream())) {
        for (String line; !stopped && (line = events.readLine()) != null; ) {
          if (line.startsWith("data:")) {
            String json = line.substring("data:".length());
            // A node that dies may leave half an event, which does not parse.
            long sequence = Http.JSON.readTree(json).path("sequence").asLong();
            append("stream", node.name(), asked, json);
            last = sequence;
          }
        }
      } catch (IOException down) {
        // Resume after the last event, as the API's page says.
      }
    } while (rest());
  }

  /**
   * A reader asks what is available, and the JDK's chunked stream then decodes the socket's whole
   * backlog, in quadratic time. In a flood that takes seconds, in which the backlog grows again.
   */
  private static BufferedReader lines(InputStream chunked) {
    InputStream piecemeal =
        new FilterInputStream(chunked) {
          @Override
          public int available() {
            return 0;
          }
        };
    return new BufferedReader(new InputStreamReader(piecemeal, UTF_8));
  }

  private void poll(Server node) {
    long last = 0;
    do {
      try {
        long asked = Time.micros();
        JsonNode report = http.get(node, "report?limit=2&run=" + run).orElse(null);
        if (report != null) {
          write("report", node.name(), asked, report);
          // Mostly the newest detections, which a fault is likeliest to undo.
          String page = "detections?limit=10&run=" + run + "&after=" + Math.max(0, last - 5);
          http.get(node, page).ifPresent(body -> write("page", node.name(), asked, body));
          last = report.path("last_sequence").asLong();
        }
      } catch (AssertionError refusal) {
        synchronized (this) {
          refusals.add(refusal.toString());
        }
      }
    } while (rest());
  }

  private boolean rest() {
    try {
      Time.pass(POLL_SECONDS);
      return !stopped;
    } catch (InterruptedException e) {
      return false;
    }
  }
}
