package io.cutwatch.grpc;

import static io.grpc.MethodDescriptor.MethodType.BIDI_STREAMING;
import static io.grpc.MethodDescriptor.MethodType.UNARY;

import io.cutwatch.harness.Timing;
import io.cutwatch.probe.Probe;
import io.grpc.ClientCall;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/** Times gRPC with and without the adapter. Run it with {@code clients/adapters/benchmark grpc}. */
public final class Benchmark {
  private static final String PAYLOAD = "x".repeat(100);
  private static final int IN_FLIGHT = 1000;

  private Benchmark() {}

  public static void main(String[] arguments) throws Exception {
    Timing.compare("gRPC, unary call", 10_000, Benchmark::unary);
    Timing.compare("gRPC, message and echo on a busy stream", 300_000, stream(PAYLOAD));
    Timing.compare("gRPC, the same with 2,000 bytes", 50_000, stream(PAYLOAD.repeat(20)));
    Timing.compare("gRPC, stream of one message, half-closed at once", 3_000, shortStreams(false));
    Timing.compare("gRPC, the same, half-closed after the echo", 3_000, shortStreams(true));
  }

  private static long unary(int calls, @Nullable Probe client, @Nullable Probe server)
      throws Exception {
    try (Loopback link = new Loopback(client, server, UNARY, GrpcTransparencyTest.ECHO)) {
      long start = System.nanoTime();
      for (int i = 0; i < calls; i++) {
        link.callBlocking(PAYLOAD);
      }
      return System.nanoTime() - start;
    }
  }

  private static Timing.Workload stream(String payload) {
    return (messages, client, server) -> stream(payload, messages, client, server);
  }

  private static long stream(
      String payload, int messages, @Nullable Probe client, @Nullable Probe server)
      throws Exception {
    try (Loopback link = new Loopback(client, server, BIDI_STREAMING, GrpcTransparencyTest.ECHO)) {
      Semaphore room = new Semaphore(IN_FLIGHT);
      long start = System.nanoTime();
      ClientCall<String, String> call =
          Script.start(link.newCall(), Script.on(payload, room::release));
      for (int i = 0; i < messages; i++) {
        room.acquire();
        call.sendMessage(payload);
      }
      room.acquire(IN_FLIGHT);
      return System.nanoTime() - start;
    }
  }

  private static Timing.Workload shortStreams(boolean awaitEcho) {
    return (calls, client, server) -> {
      try (Loopback link =
          new Loopback(client, server, BIDI_STREAMING, GrpcTransparencyTest.ECHO)) {
        long start = System.nanoTime();
        for (int i = 0; i < calls; i++) {
          Semaphore echoed = new Semaphore(0);
          Semaphore ended = new Semaphore(0);
          ClientCall<String, String> call =
              Script.start(
                  link.newCall(),
                  Script.on(PAYLOAD, echoed::release).andThen(Script.on("OK", ended::release)));
          call.sendMessage(PAYLOAD);
          echoed.acquire(awaitEcho ? 1 : 0);
          call.halfClose();
          ended.acquire();
        }
        return System.nanoTime() - start;
      }
    };
  }
}
