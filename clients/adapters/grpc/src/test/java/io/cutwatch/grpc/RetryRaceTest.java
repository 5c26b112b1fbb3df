package io.cutwatch.grpc;

import static io.grpc.MethodDescriptor.MethodType.CLIENT_STREAMING;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.junit.TestRun;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.ClientStreamTracer;
import io.grpc.Status;
import java.lang.reflect.Field;
import java.util.List;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A retry begins when a step has had its turn, but is not yet among the stamps for a replay. */
@Timeout(120)
class RetryRaceTest {
  @ParameterizedTest
  @CsvSource({"request, envelope", "half-close, HALF_CLOSE half-close"})
  void aStepThatMissedTheHeadersWaitsForTheNewServer(String step, String onWire) throws Exception {
    try (TestRun run = TestRun.start(List.of())) {
      ScriptedWire wire = new ScriptedWire();
      ClientCall<String, String> call =
          new StampedClientCall<>(
              run.probe("client"),
              Loopback.method(CLIENT_STREAMING),
              CallOptions.DEFAULT,
              wire,
              Runnable::run);
      Script.start(call, event -> {});
      ClientStreamTracer first = wire.beginAttempt();
      wire.becomeReady();
      wire.sent.clear();

      Thread caller =
          new Thread(step.equals("request") ? () -> call.sendMessage("one") : call::halfClose);
      SentStamps stamps = stampsOf(call);
      synchronized (stamps) {
        caller.start();
        while (!isBlockedIn(caller, SentStamps.class)) {
          Thread.sleep(1);
        }
        first.streamClosed(Status.UNAVAILABLE);
        wire.beginAttempt();
      }
      caller.join();
      wire.becomeReady();
      assertThat(String.join(" ", wire.sent)).isEqualTo("SEND_ENVELOPES " + onWire);
    }
  }

  private static SentStamps stampsOf(ClientCall<?, ?> call) throws ReflectiveOperationException {
    Field field = StampedClientCall.class.getDeclaredField("sent");
    field.setAccessible(true);
    return (SentStamps) field.get(call);
  }

  private static boolean isBlockedIn(Thread thread, Class<?> type) {
    StackTraceElement[] frames = thread.getStackTrace();
    return frames.length > 0 && frames[0].getClassName().equals(type.getName());
  }
}
