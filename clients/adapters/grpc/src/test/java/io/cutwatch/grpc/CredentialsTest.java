package io.cutwatch.grpc;

import static io.cutwatch.harness.Handover.assertOutcome;
import static io.grpc.MethodDescriptor.MethodType.BIDI_STREAMING;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.api.Verdict;
import io.cutwatch.harness.Handover;
import io.cutwatch.junit.TestRun;
import io.cutwatch.probe.StampKind;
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
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The server checks a token on every call. */
@Timeout(120)
class CredentialsTest {
  private static final Metadata.Key<String> TOKEN =
      Metadata.Key.of("token", Metadata.ASCII_STRING_MARSHALLER);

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
            return next.startCall(call, headers);
          }
          call.close(refusal, new Metadata());
          return new ServerCall.Listener<>() {};
        }
      };

  @Test
  void aTokenMayBelongToTheCallersThread() throws Exception {
    assertHandsOver(onThisThread(() -> valid), () -> {});
  }

  @Test
  void aTokenMayBelongToTheCallersThreadThoughStrangersAreDenied() throws Exception {
    refusal = Status.PERMISSION_DENIED;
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

  @Test
  void aTokenThatRevokesTheLastIsAskedForOnceForEachCall() throws Exception {
    AtomicInteger logins = new AtomicInteger();
    assertHandsOver(
        () -> {
          logins.incrementAndGet();
          return logIn();
        },
        () -> {});
    assertThat(logins).hasValue(StampKind.values().length);
  }

  @Test
  void aOneTimeTokenMayBelongToTheCallersThread() throws Exception {
    assertHandsOver(onThisThread(() -> valid + UUID.randomUUID()), () -> {});
    assertThat(tokensSeen).doesNotHaveDuplicates();
  }

  @Test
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
        ClientCall<String, String> call = channel.newCall(link.method(), CallOptions.DEFAULT);
        call.start(new ClientCall.Listener<>() {}, new Metadata());
        assertThat(asked.take()).isEqualTo(valid);
      } finally {
        channel.shutdownNow();
      }
    }
  }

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
                  asked.complete(to);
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
        0);
  }

  private String logIn() {
    String token = UUID.randomUUID().toString();
    valid = token;
    return token;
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

  private void assertHandsOver(Supplier<String> token, Runnable meanwhile) throws Exception {
    assertHandsOver(credentials(token), meanwhile);
  }

  private void assertHandsOver(CallCredentials credentials, Runnable meanwhile) throws Exception {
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
            CallOptions options = CallOptions.DEFAULT.withCallCredentials(credentials);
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
