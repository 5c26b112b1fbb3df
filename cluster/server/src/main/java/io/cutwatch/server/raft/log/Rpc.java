package io.cutwatch.server.raft.log;

import io.cutwatch.ledger.Codec;
import io.cutwatch.os.Daemons;
import io.cutwatch.server.transport.Dialer;
import io.cutwatch.server.transport.Frame;
import io.cutwatch.wire.Address;
import io.cutwatch.wire.Credential;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.UnaryOperator;
import org.apache.ratis.util.function.CheckedSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Sends and serves {@link Request}s, on the port and the connections that Raft uses too. */
public final class Rpc implements AutoCloseable {
  /** How long the answer to a simple question may take. */
  public static final Duration QUESTION = Duration.ofSeconds(2);

  private static final Logger LOG = LoggerFactory.getLogger(Rpc.class);

  /** No caller waits longer. */
  private static final Duration LONGEST_ANSWER = Duration.ofSeconds(30);

  private final Dialer dialer;
  private final UnaryOperator<Address> dial;
  private final ExecutorService threads =
      Executors.newCachedThreadPool(Daemons.named("ledger-call"));

  /** Answers a request. It may block. */
  public interface Handler {
    CompletableFuture<?> handle(Request request) throws IOException, InterruptedException;
  }

  public Rpc(@Nullable Credential credential, UnaryOperator<Address> dial) {
    this.dial = dial;
    dialer = new Dialer(credential);
  }

  public Dialer dialer() {
    return dialer;
  }

  /** Takes a thread for as long as the call lasts. */
  public <T> CompletableFuture<T> call(
      Address node, Request request, Class<T> answer, Duration silence) {
    return inBackground(() -> await(node, request, answer, silence));
  }

  CompletableFuture<byte[]> call(Address node, Frame request, Duration silence) {
    return inBackground(() -> dialer.call(dial.apply(node), request, silence));
  }

  private <T> CompletableFuture<T> inBackground(CheckedSupplier<T, IOException> call) {
    var reply = new CompletableFuture<T>();
    try {
      threads.execute(
          () -> {
            try {
              reply.complete(call.get());
            } catch (IOException | RuntimeException e) {
              reply.completeExceptionally(e);
            }
          });
    } catch (RejectedExecutionException closed) {
      reply.completeExceptionally(closed);
    }
    return reply;
  }

  public <T> T await(Address node, Request request, Class<T> answer, Duration silence)
      throws IOException {
    var frame = new Frame(Frame.Kind.REQUEST, Codec.encode(request));
    return Codec.decode(dialer.call(dial.apply(node), frame, silence), answer);
  }

  /** Asks for a yes or a no. Silence is a no. */
  public boolean agrees(Address node, Request request) {
    try {
      return await(node, request, Boolean.class, QUESTION);
    } catch (IOException e) {
      LOG.debug("No answer from {}", node, e);
      return false;
    }
  }

  /** Answers a frame that holds a request. */
  public static byte[] serve(Frame frame, Handler handler)
      throws IOException, InterruptedException {
    return Codec.encode(outcome(handler.handle(Codec.decode(frame.body(), Request.class))));
  }

  public static Object outcome(CompletableFuture<?> answer)
      throws IOException, InterruptedException {
    try {
      return answer.get(LONGEST_ANSWER.toMillis(), TimeUnit.MILLISECONDS);
    } catch (ExecutionException | TimeoutException e) {
      throw new IOException(e.getMessage(), e);
    }
  }

  @Override
  public void close() {
    threads.shutdown();
    dialer.close();
  }
}
