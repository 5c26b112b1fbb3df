package io.cutwatch.grpc;

import static io.cutwatch.grpc.Script.on;

import io.cutwatch.harness.Handover;
import io.grpc.ClientCall;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor.MethodType;
import io.grpc.ServerCallHandler;
import io.grpc.Status;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.function.Consumer;

/** The two ends of a call whose messages are "one" and, in a stream, "two". */
final class Conversation {
  private Conversation() {}

  static ServerCallHandler<String, String> closingServer(Consumer<String> onEvent) {
    return Script.server(
        (event, call) -> {
          onEvent.accept(event);
          if (event.equals("half-close")) {
            call.close(Status.ABORTED, new Metadata());
          }
        });
  }

  /** Ends with UNKNOWN by throwing, as a handler with a bug does. */
  static ServerCallHandler<String, String> answeringServer(
      MethodType type, Consumer<String> beforeStep, Status.Code end) {
    return Script.server(
        (event, call) -> {
          if (!event.equals("half-close")) {
            return;
          }
          if (end == Status.Code.OK) {
            beforeStep.accept("headers");
            call.sendHeaders(new Metadata());
            for (String message : messages(type.serverSendsOneMessage())) {
              beforeStep.accept(message);
              call.sendMessage(message);
            }
          }
          beforeStep.accept(end.name());
          if (end == Status.Code.UNKNOWN) {
            throw new IllegalStateException("a failure that the test planted");
          }
          call.close(end.toStatus(), new Metadata());
        });
  }

  /** Makes a whole call, and waits for its end. */
  static void talk(
      ClientCall<String, String> call,
      MethodType type,
      Consumer<String> beforeStep,
      Consumer<String> onEvent) {
    CountDownLatch closed = new CountDownLatch(1);
    Consumer<String> listener = onEvent;
    for (Status.Code code : Status.Code.values()) {
      listener = listener.andThen(on(code.name(), closed::countDown));
    }
    beforeStep.accept("headers");
    Script.start(call, listener);
    for (String message : messages(type.clientSendsOneMessage())) {
      beforeStep.accept(message);
      call.sendMessage(message);
    }
    beforeStep.accept("half-close");
    call.halfClose();
    Handover.await(closed);
  }

  private static List<String> messages(boolean onlyOne) {
    return onlyOne ? List.of("one") : List.of("one", "two");
  }
}
