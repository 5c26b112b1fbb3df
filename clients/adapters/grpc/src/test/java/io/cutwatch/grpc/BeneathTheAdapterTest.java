package io.cutwatch.grpc;

import static io.cutwatch.harness.Handover.assertOutcome;
import static io.grpc.MethodDescriptor.MethodType.UNARY;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.api.Verdict;
import io.cutwatch.harness.Handover;
import io.cutwatch.junit.TestRun;
import io.cutwatch.probe.Probe;
import io.grpc.CallCredentials;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ChannelCredentials;
import io.grpc.ClientCall;
import io.grpc.ClientInterceptors;
import io.grpc.CompositeChannelCredentials;
import io.grpc.ConnectivityState;
import io.grpc.Context;
import io.grpc.ForwardingServerCallListener.SimpleForwardingServerCallListener;
import io.grpc.InsecureChannelCredentials;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor.MethodType;
import io.grpc.NameResolverRegistry;
import io.grpc.Server;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.ServerInterceptors;
import io.grpc.ServerServiceDefinition;
import io.grpc.Status;
import io.grpc.netty.shaded.io.grpc.netty.NettyChannelBuilder;
import io.grpc.netty.shaded.io.grpc.netty.NettyServerBuilder;
import io.grpc.stub.MetadataUtils;
import io.grpc.util.TransmitStatusRuntimeExceptionInterceptor;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What gRPC, credentials and outer interceptors do to a call where the adapter has no say. */
@Timeout(120)
class BeneathTheAdapterTest {
  private final List<Runnable> cleanUps = new ArrayList<>();
  private MethodType type = UNARY;
  private int serversLimit = 8192;
  private ChannelCredentials ofChannel = InsecureChannelCredentials.create();

  @AfterEach
  void cleanUp() {
    cleanUps.forEach(Runnable::run);
  }

  @Test
  void aChannelsOwnFailoverIsADoubt() throws Exception {
    assertOutcome(
        handover -> {
          Server primary = serve(handover.giver(), closing(() -> {}));
          Server standby = serve(handover.taker(), closing(handover::take));
          ManagedChannel channel = channel(handover.bystander(), primary, standby);
          assertThat(endOf(channel, CallOptions.DEFAULT)).isEqualTo("ABORTED");
          handover.release();
          var closed = new CountDownLatch(1);
          channel.notifyWhenStateChanged(ConnectivityState.READY, closed::countDown);
          primary.shutdown().awaitTermination();
          Handover.await(closed);
          assertThat(endOf(channel, CallOptions.DEFAULT)).isEqualTo("ABORTED");
        },
        Verdict.INCOMPLETE,
        0);
  }

  @Test
  void aServersDeadlineExceededIsNotTheClients() throws Exception {
    assertOutcome(
        handover -> {
          Server server =
              serve(
                  handover.giver(),
                  atHalfClose(
                      call -> {
                        handover.release();
                        throw Status.DEADLINE_EXCEEDED.asRuntimeException();
                      }),
                  TransmitStatusRuntimeExceptionInterceptor.instance());
          assertThat(endOf(channel(handover.taker(), server), CallOptions.DEFAULT))
              .isEqualTo("DEADLINE_EXCEEDED");
          handover.take();
        },
        Verdict.NEVER_HELD,
        0);
  }

  @Test
  void anExceptionInARetryIsOrdered() throws Exception {
    assertOutcome(
        handover -> {
          var isBusy = new AtomicBoolean(true);
          Server server =
              serve(
                  handover.giver(),
                  atHalfClose(
                      call -> {
                        if (isBusy.getAndSet(false)) {
                          throw Status.UNAVAILABLE.asRuntimeException();
                        }
                        handover.release();
                        throw Status.INTERNAL.asRuntimeException();
                      }),
                  TransmitStatusRuntimeExceptionInterceptor.instance());
          assertThat(endOf(channel(handover.taker(), server), CallOptions.DEFAULT))
              .isEqualTo("INTERNAL");
          handover.take();
        },
        Verdict.NEVER_HELD,
        0);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCallsStampCoversWhatItsCredentialsDidAsItStarted(boolean areTheChannels) throws Exception {
    assertOutcome(
        handover -> {
          Thread caller = Thread.currentThread();
          var isReleased = new AtomicBoolean();
          CallOptions options =
              withCredentials(
                  areTheChannels,
                  applier -> {
                    if (caller.equals(Thread.currentThread())) {
                      handover.release();
                      isReleased.set(true);
                    }
                    applier.apply(token(1));
                  });
          Runnable takeIfReleased =
              () -> {
                if (isReleased.get()) {
                  handover.take();
                }
              };
          Channel channel =
              channel(handover.giver(), serve(handover.taker(), closing(takeIfReleased)));
          // Until the channel is ready, gRPC asks for credentials on its own threads.
          while (!isReleased.get()) {
            endOf(channel, options);
          }
        },
        Verdict.NEVER_HELD,
        0);
  }

  /** The release may be the work of the credentials, or of a caller that did not wait for them. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aChangeWhileACallWaitsForItsCredentialsIsADoubt(boolean areTheChannels) throws Exception {
    Handover.assertGapAtTaker(
        handover -> {
          var asked = new CompletableFuture<CallCredentials.MetadataApplier>();
          CallOptions options = withCredentials(areTheChannels, asked::complete);
          Server server = serve(handover.taker(), closing(handover::take));
          start(channel(handover.giver(), server), options, event -> {}).halfClose();
          CallCredentials.MetadataApplier applier = asked.join();
          handover.release();
          applier.apply(token(1));
        },
        0);
  }

  @ParameterizedTest
  @ValueSource(ints = {6500, 7000})
  void theStampsOfAReplayLeaveRoomForTheProgramsHeaders(int tokenBytes) throws Exception {
    type = MethodType.CLIENT_STREAMING;
    try (TestRun run = TestRun.start(List.of())) {
      var isBusy = new AtomicBoolean(true);
      Server server =
          serve(
              run.probe("server"),
              atHalfClose(
                  call ->
                      call.close(
                          isBusy.getAndSet(false) ? Status.UNAVAILABLE : Status.ABORTED,
                          new Metadata())));
      Channel channel =
          ClientInterceptors.intercept(
              channel(run.probe("client"), server),
              MetadataUtils.newAttachHeadersInterceptor(token(tokenBytes)));
      BlockingQueue<String> heard = new LinkedBlockingQueue<>();
      ClientCall<String, String> call = start(channel, CallOptions.DEFAULT, heard::add);
      for (int piece = 0; piece < 60; piece++) {
        run.probe("client").keyedFlag("sent").mark(piece);
        call.sendMessage("piece");
      }
      call.halfClose();
      assertThat(heard.take()).isEqualTo("ABORTED");
    }
  }

  @Test
  @ExpectedToFail
  void soDoesTheStampOfACall() throws Exception {
    theStampsOfAReplayLeaveRoomForTheProgramsHeaders(7650);
  }

  @Test
  @ExpectedToFail(
      value = "A client is not told of the server's limit",
      withExceptions = AssertionError.class)
  void alsoNearALimitOfTheServersOwn() throws Exception {
    serversLimit = 4096;
    theStampsOfAReplayLeaveRoomForTheProgramsHeaders(7650 - 4096);
  }

  /** A client cannot tell whether its stamp fits, since it is not told of the server's limit. */
  @ParameterizedTest
  @CsvSource({"7300, 8192", "7550, 16384", "7700, 16384"})
  void aCallWithLargeHeadersKeepsItsStamp(int tokenBytes, int limit) throws Exception {
    serversLimit = limit;
    assertOutcome(
        handover -> {
          Server server = serve(handover.taker(), closing(handover::take));
          Channel channel =
              ClientInterceptors.intercept(
                  channel(handover.giver(), server),
                  MetadataUtils.newAttachHeadersInterceptor(token(tokenBytes)));
          handover.release();
          assertThat(endOf(channel, CallOptions.DEFAULT)).isEqualTo("ABORTED");
        },
        Verdict.NEVER_HELD,
        0);
  }

  /** The outer interceptor has listened first, so it looks before the adapter hears. */
  @Test
  void aContextThatWasMadeForOneCallbackIsCancelledAfterTheStamp() throws Exception {
    Context.Key<String> span = Context.key("span");
    ServerInterceptor tracing =
        new ServerInterceptor() {
          @Override
          public <Q, R> ServerCall.Listener<Q> interceptCall(
              ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
            Context.CancellableContext traced =
                Context.current().fork().withValue(span, "one").withCancellation();
            Context.current().addListener(ended -> traced.cancel(null), Runnable::run);
            return new SimpleForwardingServerCallListener<>(next.startCall(call, headers)) {
              @Override
              public void onHalfClose() {
                traced.run(super::onHalfClose);
              }
            };
          }
        };
    assertOutcome(
        handover -> {
          BlockingQueue<String> spans = new LinkedBlockingQueue<>();
          Server server =
              serve(
                  handover.taker(),
                  atHalfClose(
                      call -> {
                        Context.current().addListener(cancelled -> handover.take(), Runnable::run);
                        spans.add(String.valueOf(span.get()));
                      }),
                  tracing);
          ClientCall<String, String> call =
              start(channel(handover.giver(), server), CallOptions.DEFAULT, event -> {});
          call.halfClose();
          assertThat(spans.take()).isEqualTo("one");
          handover.release();
          call.cancel("done", null);
        },
        Verdict.NEVER_HELD,
        0);
  }

  private CallOptions withCredentials(
      boolean areTheChannels, Consumer<CallCredentials.MetadataApplier> onRequest) {
    CallCredentials credentials =
        new CallCredentials() {
          @Override
          public void applyRequestMetadata(
              RequestInfo info, Executor executor, MetadataApplier applier) {
            onRequest.accept(applier);
          }
        };
    if (!areTheChannels) {
      return CallOptions.DEFAULT.withCallCredentials(credentials);
    }
    ofChannel =
        CompositeChannelCredentials.create(InsecureChannelCredentials.create(), credentials);
    return CallOptions.DEFAULT;
  }

  private static Metadata token(int bytes) {
    Metadata headers = new Metadata();
    headers.put(Metadata.Key.of("token", Metadata.ASCII_STRING_MARSHALLER), "x".repeat(bytes));
    return headers;
  }

  private static ServerCallHandler<String, String> closing(Runnable action) {
    return Conversation.closingServer(Script.on("half-close", action));
  }

  private static ServerCallHandler<String, String> atHalfClose(
      Consumer<ServerCall<String, String>> action) {
    return Script.server(
        (event, call) -> Script.on("half-close", () -> action.accept(call)).accept(event));
  }

  private ClientCall<String, String> start(
      Channel channel, CallOptions options, Consumer<String> onEvent) {
    ClientCall<String, String> call =
        Script.start(channel.newCall(Loopback.method(type), options), onEvent);
    call.sendMessage("one");
    return call;
  }

  private String endOf(Channel channel, CallOptions options) throws InterruptedException {
    BlockingQueue<String> heard = new LinkedBlockingQueue<>();
    start(channel, options, heard::add).halfClose();
    return heard.take();
  }

  private Server serve(
      @Nullable Probe probe,
      ServerCallHandler<String, String> handler,
      ServerInterceptor... outside)
      throws IOException {
    var service =
        ServerServiceDefinition.builder("test.Tokens")
            .addMethod(Loopback.method(type), handler)
            .build();
    Server server =
        NettyServerBuilder.forAddress(new InetSocketAddress("127.0.0.1", 0))
            .maxInboundMetadataSize(serversLimit)
            .addService(
                ServerInterceptors.intercept(
                    GrpcStamps.service(requireNonNull(probe), service), outside))
            .build()
            .start();
    cleanUps.add(server::shutdownNow);
    return server;
  }

  /** It uses the first of the servers that answers. */
  private ManagedChannel channel(@Nullable Probe probe, Server... servers) {
    String scheme = "fixed" + servers[servers.length - 1].getPort();
    var resolver = new FixedAddresses(scheme, List.of(servers));
    NameResolverRegistry.getDefaultRegistry().register(resolver);
    ManagedChannel channel =
        NettyChannelBuilder.forTarget(scheme + ":///", ofChannel)
            .defaultServiceConfig(RetryTest.RETRIES)
            .enableRetry()
            .intercept(GrpcStamps.client(requireNonNull(probe)))
            .build();
    cleanUps.add(channel::shutdownNow);
    cleanUps.add(() -> NameResolverRegistry.getDefaultRegistry().deregister(resolver));
    return channel;
  }
}
