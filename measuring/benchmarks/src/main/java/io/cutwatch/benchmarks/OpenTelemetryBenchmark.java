package io.cutwatch.benchmarks;

import io.opentelemetry.api.trace.Tracer;
import io.opentelemetry.sdk.trace.SdkTracerProvider;
import io.opentelemetry.sdk.trace.export.BatchSpanProcessor;
import io.opentelemetry.sdk.trace.export.SpanExporter;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.TearDown;

/** For comparison: a sampled span, queued for an exporter that discards it. */
public class OpenTelemetryBenchmark extends Timed {
  private final SdkTracerProvider provider =
      SdkTracerProvider.builder()
          .addSpanProcessor(BatchSpanProcessor.builder(SpanExporter.composite()).build())
          .build();
  private final Tracer tracer = provider.get("benchmark");

  @TearDown
  public void stop() {
    provider.close();
  }

  @Benchmark
  public void span() {
    tracer.spanBuilder("receive").startSpan().end();
  }
}
