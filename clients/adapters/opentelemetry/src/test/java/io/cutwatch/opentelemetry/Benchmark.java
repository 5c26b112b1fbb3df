package io.cutwatch.opentelemetry;

import io.cutwatch.harness.Timing;

/** Times a traced request. Run it with {@code clients/adapters/benchmark opentelemetry}. */
public final class Benchmark {
  private Benchmark() {}

  public static void main(String[] arguments) throws Exception {
    Timing.compare(
        "OpenTelemetry, traced gRPC call",
        10_000,
        (requests, client, server) -> {
          try (TracedService service = new TracedService(client, server, () -> {})) {
            long start = System.nanoTime();
            for (int i = 0; i < requests; i++) {
              service.call();
            }
            return System.nanoTime() - start;
          }
        });
  }
}
