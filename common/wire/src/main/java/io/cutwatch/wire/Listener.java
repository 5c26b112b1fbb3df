package io.cutwatch.wire;

import io.cutwatch.model.BadInputException;
import java.io.IOException;
import java.net.StandardSocketOptions;
import java.nio.channels.SelectionKey;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Accepts links on one port. With a credential, a caller must complete a handshake. Without one, it
 * must be among the {@link LocalCallers}.
 */
final class Listener implements EventLoop.User {
  /**
   * About as many as one thread completes in a second, so that none is given up half done. Further
   * callers wait in the kernel's queue. One that was turned away would make its keys all over
   * again.
   */
  static final int MAX_HANDSHAKES = 64;

  private static final Logger LOG = LoggerFactory.getLogger(Listener.class);
  private static final int BACKLOG = 4_096;
  private static final int ACCEPTS_PER_TURN = 16;
  private static final int PAUSE_AFTER_FAILURE_MILLIS = 1_000;

  final Address address;

  private final TcpLink.Shared shared;
  private final Function<Link, Link.Handler> handlers;
  private final Consumer<TcpLink> onLink;
  private final ServerSocketChannel channel;
  private EventLoop.@Nullable Watch watch;
  private int handshakes;

  /** Any thread may call it. The port is taken when it returns. */
  Listener(
      Address wanted,
      TcpLink.Shared shared,
      Function<Link, Link.Handler> handlers,
      Consumer<TcpLink> onLink) {
    this.shared = shared;
    this.handlers = handlers;
    this.onLink = onLink;
    try {
      channel = bind(wanted);
    } catch (IOException | IllegalArgumentException e) {
      throw new BadInputException("cannot listen on " + wanted + ": " + e);
    }
    address = new Address(wanted.host(), channel.socket().getLocalPort());
    shared.loop().execute(this::resume);
  }

  private static ServerSocketChannel bind(Address address) throws IOException {
    ServerSocketChannel channel = ServerSocketChannel.open();
    try {
      channel.setOption(StandardSocketOptions.SO_REUSEADDR, true);
      return channel.bind(address.resolve(), BACKLOG);
    } catch (IOException | IllegalArgumentException e) {
      channel.close();
      throw e;
    }
  }

  private void resume() {
    try {
      watch = watch == null ? shared.loop().watch(channel, this) : watch;
      int wanted = handshakes < MAX_HANDSHAKES ? SelectionKey.OP_ACCEPT : 0;
      watch.set(wanted, wanted);
    } catch (IOException e) {
      pause(e);
    }
  }

  /** As when the process has no file handle left. */
  private void pause(IOException cause) {
    LOG.warn("Cannot accept links on {} just now: {}", address, cause.toString());
    if (watch != null) {
      watch.set(0, 0);
    }
    shared.loop().after(PAUSE_AFTER_FAILURE_MILLIS, this::resume);
  }

  @Override
  public void ready(int operations) {
    try {
      SocketChannel caller;
      for (int i = 0;
          i < ACCEPTS_PER_TURN
              && handshakes < MAX_HANDSHAKES
              && (caller = channel.accept()) != null;
          i++) {
        admit(caller);
      }
    } catch (IOException e) {
      pause(e);
    }
  }

  private void admit(SocketChannel caller) throws IOException {
    if (shared.credential() == null) {
      admitIfOwnUser(caller);
    } else {
      var link = new TcpLink(shared, outcome -> countHandshakes(-1));
      link.adopt(caller);
      countHandshakes(1);
      answer(link);
    }
  }

  private void countHandshakes(int more) {
    boolean wasFull = handshakes == MAX_HANDSHAKES;
    handshakes += more;
    if ((wasFull || handshakes == MAX_HANDSHAKES) && channel.isOpen()) {
      resume();
    }
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The answer always comes, and is handed on.
  private void admitIfOwnUser(SocketChannel caller) throws IOException {
    var link = new TcpLink(shared, outcome -> {});
    link.adopt(caller);
    LocalCallers.identify(caller.getLocalAddress(), caller.getRemoteAddress())
        .thenAccept(
            who ->
                shared
                    .loop()
                    .execute(
                        who == LocalCallers.Identity.TRUSTED ? () -> answer(link) : link::close));
  }

  private void answer(TcpLink link) {
    onLink.accept(link);
    link.handleBy(handlers.apply(link));
    link.answer();
  }

  @Override
  public void close() {
    EventLoop.closeQuietly(channel);
  }
}
