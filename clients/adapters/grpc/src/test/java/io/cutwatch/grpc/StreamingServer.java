package io.cutwatch.grpc;

import static io.cutwatch.grpc.Script.on;

import io.cutwatch.harness.Handover;
import io.grpc.CallOptions;
import io.grpc.ClientStreamTracer;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor.MethodType;
import io.grpc.Status;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.function.Consumer;

/** Answers a request with "one", "two" and "end", and releases the token before one of them. */
final class StreamingServer {
  private final CountDownLatch trailersArrived = new CountDownLatch(1);
  private final Loopback link;

  StreamingServer(Handover handover, MethodType type, String releasedBefore, Status.Code end)
      throws IOException {
    Consumer<String> beforeStep = on(releasedBefore, handover::release);
    link =
        new Loopback(
            handover.taker(),
            handover.giver(),
            type,
            Script.server(
                (event, call) -> {
                  if (event.equals("request")) {
                    call.sendHeaders(new Metadata());
                    for (String message : List.of("one", "two")) {
                      beforeStep.accept(message);
                      call.sendMessage(message);
                    }
                    beforeStep.accept("end");
                    call.close(end.toStatus(), new Metadata());
                  }
                }));
  }

  Loopback link() {
    return link;
  }

  /** The options that a call needs for {@link #awaitTrailers}. */
  CallOptions options() {
    return CallOptions.DEFAULT.withStreamTracerFactory(
        new ClientStreamTracer.Factory() {
          @Override
          public ClientStreamTracer newClientStreamTracer(
              ClientStreamTracer.StreamInfo info, Metadata headers) {
            return new ClientStreamTracer() {
              @Override
              public void inboundTrailers(Metadata trailers) {
                trailersArrived.countDown();
              }
            };
          }
        });
  }

  /** Waits until the whole answer has reached the client's transport. */
  void awaitTrailers() {
    Handover.await(trailersArrived);
  }
}
