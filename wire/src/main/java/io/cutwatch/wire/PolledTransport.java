package io.cutwatch.wire;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.channel.ManualIoEventLoop;
import io.netty.channel.nio.NioIoHandler;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A transport whose thread is the one that made it, so that no message is handed from one thread to
 * another. Its links make progress only inside {@link #poll}. Only {@link #wake} is thread-safe.
 */
public final class PolledTransport implements AutoCloseable {
  private final ManualIoEventLoop loop;
  private final Transport transport;
  private volatile boolean waiting;

  public PolledTransport(String name, @Nullable Credential credential) {
    loop = new ManualIoEventLoop(Thread.currentThread(), NioIoHandler.newFactory());
    transport = new Transport(name, credential, loop);
  }

  public Transport transport() {
    return transport;
  }

  /**
   * Handles what has come. If nothing has, it first waits so long, unless {@code ready} is true or
   * another thread makes it so and then calls {@link #wake}.
   */
  public void poll(long waitNanos, BooleanSupplier ready) {
    waiting = waitNanos > 0;
    if (waitNanos <= 0 || ready.getAsBoolean()) {
      waiting = false;
      loop.runNow();
    } else {
      loop.run(waitNanos);
      waiting = false;
    }
  }

  /** Costs next to nothing unless the thread is waiting. */
  public void wake() {
    if (waiting && !loop.inEventLoop()) {
      waiting = false;
      transport.execute(() -> {});
    }
  }

  /** Closes every link, without telling their handlers. */
  @Override
  @SuppressWarnings("FutureReturnValueIgnored") // The loop below waits for it.
  public void close() {
    loop.shutdownGracefully(0, 0, MILLISECONDS);
    while (!loop.isTerminated()) {
      loop.runNow();
    }
    transport.close();
  }
}
