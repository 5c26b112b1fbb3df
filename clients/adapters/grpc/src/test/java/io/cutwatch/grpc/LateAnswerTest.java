package io.cutwatch.grpc;

import static io.cutwatch.harness.Handover.assertOutcome;
import static io.grpc.MethodDescriptor.MethodType.CLIENT_STREAMING;
import static java.util.Objects.requireNonNull;

import io.cutwatch.api.Verdict;
import io.cutwatch.harness.Handover;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.ClientInterceptor;
import io.grpc.ForwardingClientCall.SimpleForwardingClientCall;
import io.grpc.ForwardingClientCallListener.SimpleForwardingClientCallListener;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.ServerCall;
import io.grpc.Status;
import io.grpc.netty.shaded.io.grpc.netty.NettyChannelBuilder;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The answer to a failed attempt's first notice comes after the answer to its retry's. */
@Timeout(120)
class LateAnswerTest {
  @Test
  void theRetryKeepsItsEnvelopes() throws Exception {
    assertOutcome(LateAnswerTest::play, Verdict.NEVER_HELD, 0);
  }

  private static void play(Handover handover) throws Exception {
    BlockingQueue<ServerCall<String, String>> attempts = new LinkedBlockingQueue<>();
    BlockingQueue<Runnable> answers = new LinkedBlockingQueue<>();
    var server =
        Script.server(
            (event, call) ->
                Script.on("headers", () -> attempts.add(call))
                    .andThen(Script.on("yours", handover::take))
                    .accept(event));
    try (Loopback link = new Loopback(null, handover.taker(), CLIENT_STREAMING, server)) {
      ManagedChannel channel =
          NettyChannelBuilder.forAddress(link.address())
              .usePlaintext()
              .defaultServiceConfig(RetryTest.RETRIES)
              .enableRetry()
              .intercept(holdingAnswersIn(answers))
              .intercept(GrpcStamps.client(requireNonNull(handover.giver())))
              .build();
      try {
        CountDownLatch closed = new CountDownLatch(1);
        var call =
            Script.start(
                channel.newCall(link.method(), CallOptions.DEFAULT),
                Script.on("ABORTED", closed::countDown));
        Runnable late = answers.take();
        attempts.take().close(Status.UNAVAILABLE, new Metadata());
        answers.take().run();
        late.run();
        handover.release();
        call.sendMessage("yours");
        handover.awaitTaken();
        attempts.take().close(Status.ABORTED, new Metadata());
        Handover.await(closed);
      } finally {
        channel.shutdownNow();
      }
    }
  }

  private static ClientInterceptor holdingAnswersIn(BlockingQueue<Runnable> answers) {
    return new ClientInterceptor() {
      @Override
      public <Q, R> ClientCall<Q, R> interceptCall(
          MethodDescriptor<Q, R> method, CallOptions options, Channel next) {
        boolean isNotice = method.getType() != CLIENT_STREAMING;
        return new SimpleForwardingClientCall<>(next.newCall(method, options)) {
          @Override
          public void start(Listener<R> listener, Metadata headers) {
            super.start(
                new SimpleForwardingClientCallListener<>(listener) {
                  @Override
                  public void onClose(Status status, Metadata trailers) {
                    Runnable answer = () -> listener.onClose(status, trailers);
                    if (isNotice && status.isOk()) {
                      answers.add(answer);
                    } else {
                      answer.run();
                    }
                  }
                },
                headers);
          }
        };
      }
    };
  }
}
