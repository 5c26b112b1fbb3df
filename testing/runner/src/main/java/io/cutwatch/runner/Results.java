package io.cutwatch.runner;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.platform.engine.TestExecutionResult;
import org.junit.platform.launcher.TestExecutionListener;
import org.junit.platform.launcher.TestIdentifier;

/** Writes a line as each test or container starts and ends, so that a crash loses none. */
final class Results implements TestExecutionListener {
  private final PrintWriter out;
  private final Map<TestIdentifier, Long> startNanos = new ConcurrentHashMap<>();

  Results(PrintWriter out) {
    this.out = out;
  }

  @Override
  public void executionStarted(TestIdentifier test) {
    startNanos.put(test, System.nanoTime());
    write(test, "STARTED", "");
  }

  @Override
  public void executionSkipped(TestIdentifier test, String reason) {
    write(test, "SKIPPED", String.valueOf(reason));
  }

  @Override
  public void executionFinished(TestIdentifier test, TestExecutionResult result) {
    var trace = new StringWriter();
    result.getThrowable().ifPresent(cause -> cause.printStackTrace(new PrintWriter(trace)));
    write(test, result.getStatus().name(), trace.toString());
  }

  private void write(TestIdentifier test, String status, String detail) {
    long now = System.nanoTime();
    long millis = (now - startNanos.getOrDefault(test, now)) / 1_000_000;
    String kind = test.isTest() ? "test" : "container";
    out.println(
        Stream.of(status, kind, "" + millis, test.getUniqueId(), test.getDisplayName(), detail)
            .map(Results::onOneLine)
            .collect(Collectors.joining("\t")));
  }

  /** A form feed stands for a line's end. Names of cases can hold halves of surrogate pairs. */
  private static String onOneLine(String field) {
    return field.replace('\t', ' ').replaceAll("\\R", "\f").replaceAll("\\p{Cs}", "?");
  }
}
