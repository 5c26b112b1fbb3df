package io.cutwatch.store;

import io.cutwatch.os.Daemons;
import io.cutwatch.wire.Address;
import io.cutwatch.wire.Link;
import io.cutwatch.wire.Loop;
import io.cutwatch.wire.MalformedException;
import io.cutwatch.wire.Message;
import io.cutwatch.wire.Transport;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs all of a store's code on its transport's thread, until some of it throws. Its state may then
 * be half changed, and could confirm bytes that it lacks. So nothing more runs, and its links
 * close.
 */
final class StoreThread implements Loop, Link.Dialer {
  private static final Logger LOG = LoggerFactory.getLogger(StoreThread.class);

  private final Transport transport;
  private volatile @Nullable Throwable failure;

  StoreThread(Transport transport) {
    this.transport = transport;
  }

  @Nullable Throwable failure() {
    return failure;
  }

  @Override
  public void execute(Runnable task) {
    transport.execute(() -> run(task));
  }

  @Override
  public void after(long millis, Runnable task) {
    transport.after(millis, () -> run(task));
  }

  @Override
  public void doze(long millis, Runnable task) {
    transport.doze(millis, () -> run(task));
  }

  @Override
  public Link dial(Address address, Link.Handler handler) {
    return transport.dial(address, guard(handler));
  }

  Link.Handler guard(Link.Handler handler) {
    return new Link.Handler() {
      @Override
      public void received(Message message) {
        try {
          if (failure == null) {
            handler.received(message);
          }
        } catch (MalformedException e) {
          throw e; // The other end's fault, which costs only its link.
        } catch (RuntimeException | Error e) {
          stop(e);
        }
      }

      @Override
      public void closed() {
        run(handler::closed);
      }
    };
  }

  private void run(Runnable task) {
    try {
      if (failure == null) {
        task.run();
      }
    } catch (RuntimeException | Error e) {
      stop(e);
    }
  }

  private void stop(Throwable cause) {
    failure = cause;
    LOG.error("The store has stopped", cause);
    // Closing waits for this thread.
    Daemons.start("store-stop", transport::close);
  }
}
