package io.cutwatch.grpc;

import static io.cutwatch.harness.Handover.assertOutcome;
import static io.grpc.MethodDescriptor.MethodType.BIDI_STREAMING;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.api.Verdict;
import io.cutwatch.harness.Handover;
import io.cutwatch.junit.TestRun;
import io.grpc.CallCredentials;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.ClientInterceptor;
import io.grpc.ClientInterceptors;
import io.grpc.CompositeChannelCredentials;
import io.grpc.ConnectivityState;
import io.grpc.Context;
import io.grpc.ForwardingClientCall.SimpleForwardingClientCall;
import io.grpc.InsecureChannelCredentials;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.Status;
import io.grpc.netty.shaded.io.grpc.netty.NettyChannelBuilder;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The server checks a token on every call, and so on every notice. */
@Timeout(120)
class CredentialsTest {
  private static final Metadata.Key<String> TOKEN =
      Metadata.Key.of("token", Metadata.ASCII_STRING_MARSHALLER);

  /** Which of a call and its first notice, that travel side by side, the server gets to first. */
  private enum Order {
    ANY,
    CALL_FIRST,
    NOTICES_FIRST
  }

  private volatile Order order = Order.ANY;
  private volatile CountDownLatch callStarted = new CountDownLatch(0);
  private volatile CountDownLatch notices = new CountDownLatch(0);
  private final List<String> tokensOfCalls = new CopyOnWriteArrayList<>();
  private volatile String valid = "alice";
  private volatile Status refusal = Status.UNAUTHENTICATED;
  private final List<String> tokensSeen = new CopyOnWriteArrayList<>();

  private final ServerInterceptor guard =
      new ServerInterceptor() {
        @Override
        public <Q, R> ServerCall.Listener<Q> interceptCall(
            ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
          String token = String.valueOf(headers.get(TOKEN));
          if (token.startsWith(valid)) {
            tokensSeen.add(token);
            if (call.getMethodDescriptor().getFullMethodName().contains("Notice")) {
              awaitIf(Order.CALL_FIRST, callStarted);
              notices.countDown();
              return next.startCall(call, headers);
            }
            awaitIf(Order.NOTICES_FIRST, notices);
            tokensOfCalls.add(token);
            ServerCall.Listener<Q> listener = next.startCall(call, headers);
            callStarted.countDown();
            return listener;
          }
          call.close(refusal, new Metadata());
          return new ServerCall.Listener<>() {};
        }
      };

  @ParameterizedTest
  @EnumSource(names = {"UNAUTHENTICATED", "PERMISSION_DENIED"})
  void aTokenMayBelongToTheCallersThread(Status.Code strangersGet) throws Exception {
    refusal = strangersGet.toStatus();
    assertHandsOver(onThisThread(() -> valid), () -> {});
  }

  @Test
  void aTokenInTheCallersContextMayExpireDuringTheCall() throws Exception {
    Context.Key<Supplier<String>> user = Context.key("user");
    Context withUser = Context.current().withValue(user, () -> valid);
    Context previous = withUser.attach();
    try {
      assertHandsOver(
          () -> user.get() == null ? "nobody" : user.get().get(), () -> valid = "renewed " + valid);
    } finally {
      withUser.detach(previous);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void noOneTimeTokenIsUsedTwice(boolean belongsToTheCallersThread) throws Exception {
    Supplier<String> token = () -> valid + UUID.randomUUID();
    order = Order.CALL_FIRST;
    assertHandsOver(belongsToTheCallersThread ? onThisThread(token) : token, () -> {});
    assertThat(tokensSeen).doesNotHaveDuplicates();
  }

  @Test
  void aNoticeThatOvertakesItsCallLeavesItsTokenAlone() throws Exception {
    order = Order.NOTICES_FIRST;
    assertHandsOver(onThisThread(() -> valid + UUID.randomUUID()), () -> {});
    assertThat(tokensSeen).containsOnlyOnceElementsOf(tokensOfCalls);
  }

  @Test
  @ExpectedToFail(
      value =
          "a call cannot see its channel's credentials, so it starts later, on a timer's thread",
      withExceptions = AssertionError.class)
  void aChannelsCredentialsAreAskedOnTheCallersThread() throws Exception {
    BlockingQueue<String> asked = new LinkedBlockingQueue<>();
    Supplier<String> mine = onThisThread(() -> valid);
    CallCredentials credentials =
        credentials(
            () -> {
              asked.add(mine.get());
              return mine.get();
            });
    try (TestRun run = TestRun.start(List.of());
        Loopback link = new Loopback(null, null, BIDI_STREAMING, Script.server((e, call) -> {}))) {
      ManagedChannel channel =
          NettyChannelBuilder.forAddress(
                  link.address(),
                  CompositeChannelCredentials.create(
                      InsecureChannelCredentials.create(), credentials))
              .intercept(GrpcStamps.client(run.probe("client")))
              .build();
      try {
        while (channel.getState(true) != ConnectivityState.READY) {
          Thread.sleep(5);
        }
        Script.start(channel.newCall(link.method(), CallOptions.DEFAULT), event -> {});
        assertThat(asked.take()).isEqualTo(valid);
      } finally {
        channel.shutdownNow();
      }
    }
  }

  /** No notice is sent for it, so the server counts the cancellation. */
  @Test
  void aCallWhoseTokenComesAsItIsCancelledRaisesNoFalseAlarm() throws Exception {
    assertOutcome(
        handover -> {
          CountDownLatch arrived = new CountDownLatch(1);
          var server =
              Script.server(
                  (event, call) ->
                      Script.on("headers", arrived::countDown)
                          .andThen(Script.on("cancel", handover::take))
                          .accept(event));
          CompletableFuture<CallCredentials.MetadataApplier> asked = new CompletableFuture<>();
          CallCredentials slow =
              new CallCredentials() {
                @Override
                public void applyRequestMetadata(
                    RequestInfo info, Executor executor, MetadataApplier to) {
                  if (!asked.complete(to)) {
                    to.apply(new Metadata()); // For the question about envelopes.
                  }
                }
              };
          ClientInterceptor race =
              beforeCancel(
                  () -> {
                    asked.join().apply(new Metadata());
                    Handover.await(arrived);
                  });
          try (Loopback link = new Loopback(null, handover.taker(), BIDI_STREAMING, server)) {
            Channel channel =
                ClientInterceptors.intercept(
                    link.channel(), race, GrpcStamps.client(requireNonNull(handover.giver())));
            ClientCall<String, String> call =
                channel.newCall(link.method(), CallOptions.DEFAULT.withCallCredentials(slow));
            Script.start(call, event -> {});
            asked.join();
            handover.release();
            call.cancel("enough", null);
            handover.awaitTaken();
          }
        },
        Verdict.NEVER_HELD,
        1);
  }

  private void awaitIf(Order wanted, CountDownLatch turn) {
    if (order == wanted) {
      Handover.await(turn);
    }
  }

  private static ClientInterceptor beforeCancel(Runnable action) {
    return new ClientInterceptor() {
      @Override
      public <Q, R> ClientCall<Q, R> interceptCall(
          MethodDescriptor<Q, R> method, CallOptions options, Channel next) {
        return new SimpleForwardingClientCall<>(next.newCall(method, options)) {
          @Override
          public void cancel(@Nullable String message, @Nullable Throwable cause) {
            action.run();
            super.cancel(message, cause);
          }
        };
      }
    };
  }

  private static Supplier<String> onThisThread(Supplier<String> token) {
    Thread caller = Thread.currentThread();
    return () -> caller.equals(Thread.currentThread()) ? token.get() : "nobody";
  }

  /** The request needs the stream's first notice, and the cancellation one of its own. */
  private void assertHandsOver(Supplier<String> token, Runnable meanwhile) throws Exception {
    assertOutcome(
        handover -> {
          BlockingQueue<String> heard = new LinkedBlockingQueue<>();
          var server =
              Script.server(
                  (event, call) -> {
                    Script.on("one", () -> heard.add(event)).accept(event);
                    Script.on("cancel", handover::take).accept(event);
                  });
          try (Loopback link =
              new Loopback(handover.giver(), handover.taker(), BIDI_STREAMING, server, 1, guard)) {
            // Until a call has been through, gRPC itself may start one on another thread.
            CallOptions warmUp = CallOptions.DEFAULT.withWaitForReady();
            Script.start(link.newCall(warmUp), heard::add).halfClose();
            assertThat(heard.take()).isEqualTo(refusal.getCode().name());
            callStarted = new CountDownLatch(1);
            notices = new CountDownLatch(2);
            CallOptions options = CallOptions.DEFAULT.withCallCredentials(credentials(token));
            ClientCall<String, String> call = Script.start(link.newCall(options), heard::add);
            Thread.sleep(20);
            call.sendMessage("one");
            assertThat(heard.take()).isEqualTo("one");
            meanwhile.run();
            handover.release();
            call.cancel("enough", null);
            handover.awaitTaken();
          }
        },
        Verdict.NEVER_HELD,
        0);
  }

  private static CallCredentials credentials(Supplier<String> token) {
    return new CallCredentials() {
      @Override
      public void applyRequestMetadata(RequestInfo info, Executor executor, MetadataApplier to) {
        Metadata headers = new Metadata();
        headers.put(TOKEN, token.get());
        to.apply(headers);
      }
    };
  }
}
