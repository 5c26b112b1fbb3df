package io.cutwatch.wire;

import static java.nio.channels.SelectionKey.OP_CONNECT;
import static java.nio.channels.SelectionKey.OP_READ;
import static java.nio.channels.SelectionKey.OP_WRITE;
import static java.util.Objects.requireNonNull;

import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A link on a socket, with TLS if there is a credential. It is for its loop's thread. */
final class TcpLink implements Link, EventLoop.User {
  /**
   * What the links of a transport have in common.
   *
   * @param handshakeWork a handshake takes milliseconds of arithmetic, for which open links must
   *     not wait
   */
  record Shared(
      EventLoop loop, Buffers buffers, @Nullable Credential credential, Executor handshakeWork) {}

  private enum State {
    /** For a name's address, or for word of who has called. */
    WAITING,
    CONNECTING,
    SHAKING_HANDS,
    /** Another thread has the handshake. */
    WORKING,
    OPEN,
    CLOSED
  }

  private record Socket(SocketChannel channel, EventLoop.Watch watch, Outgoing out) {}

  private static final Logger LOG = LoggerFactory.getLogger(TcpLink.class);

  private static final int CONNECT_MILLIS = 2_000;
  private static final int HANDSHAKE_MILLIS = 10_000;

  /** A caller may be far back in the queue of a store that a thousand hosts dial at once. */
  private static final int CALLERS_HANDSHAKE_MILLIS = 20_000;

  /** So that one link's backlog cannot keep the thread from the others. */
  private static final int READS_PER_TURN = 32;

  private final Shared shared;
  private final Consumer<@Nullable Throwable> onSettled;
  private final Frames frames = new Frames(this::deliver);
  private final Liveness liveness = new Liveness();
  private final List<ByteBuffer> unsent = new ArrayList<>();
  private State state = State.WAITING;
  private @Nullable Socket socket;
  private @Nullable SocketAddress peer;
  private @Nullable Tls tls;
  private @Nullable Handler handler;
  private boolean reading = true;
  private boolean patient;
  private boolean dialled;

  /** {@code onSettled} hears once: null when the link has opened, or else why it never will. */
  TcpLink(Shared shared, Consumer<@Nullable Throwable> onSettled) {
    this.shared = shared;
    this.onSettled = onSettled;
  }

  void handleBy(Handler handler) {
    this.handler = handler;
  }

  void connect(InetSocketAddress address) {
    peer = address;
    dialled = true;
    try {
      if (state == State.WAITING) {
        SocketChannel channel = SocketChannel.open();
        adopt(channel);
        state = State.CONNECTING;
        shared.loop.after(CONNECT_MILLIS, () -> giveUpIf(state == State.CONNECTING));
        if (channel.connect(address)) {
          begin();
        }
        watch();
      }
    } catch (IOException | RuntimeException e) {
      fail(e);
    }
  }

  /** Takes a channel, which it leaves alone for now. If this throws, that is closed. */
  void adopt(SocketChannel channel) throws IOException {
    try {
      channel.setOption(StandardSocketOptions.TCP_NODELAY, true);
      peer = peer == null ? channel.getRemoteAddress() : peer;
      socket =
          new Socket(
              channel, shared.loop.watch(channel, this), new Outgoing(channel, shared.buffers));
    } catch (IOException e) {
      channel.close();
      throw e;
    }
  }

  /** Starts to serve the caller whose channel it has adopted. */
  void answer() {
    try {
      if (state == State.WAITING) {
        begin();
        watch();
      }
    } catch (IOException | RuntimeException e) {
      fail(e);
    }
  }

  private void begin() throws IOException {
    if (shared.credential == null) {
      open();
    } else {
      state = State.SHAKING_HANDS;
      shared.loop.after(
          dialled ? CALLERS_HANDSHAKE_MILLIS : HANDSHAKE_MILLIS,
          () -> giveUpIf(state != State.OPEN));
      tls =
          new Tls(
              shared.credential,
              dialled ? (InetSocketAddress) peer : null,
              shared.buffers,
              socket().out);
      take(emptyBuffer().flip());
    }
  }

  private void giveUpIf(boolean late) {
    if (late) {
      close();
    }
  }

  private void open() {
    state = State.OPEN;
    onSettled.accept(null);
    unsent.forEach(this::write);
    unsent.clear();
  }

  @Override
  public void ready(int operations) {
    try {
      if ((operations & OP_CONNECT) != 0 && socket().channel.finishConnect()) {
        begin();
      }
      if ((operations & OP_READ) != 0) {
        read();
      }
      if ((operations & OP_WRITE) != 0 && state != State.CLOSED) {
        socket().out.resume();
      }
      if (operations != OP_READ || state != State.OPEN) {
        watch();
      }
    } catch (IOException | RuntimeException | Error e) {
      fail(e);
    }
  }

  private void read() throws IOException {
    boolean more = true;
    for (int reads = 0; more && reads < READS_PER_TURN && wantsBytes(); reads++) {
      ByteBuffer received = emptyBuffer();
      ByteBuffer direct = shared.buffers.direct.position(0).limit(received.remaining());
      if (socket().channel.read(direct) < 0) {
        throw new EOFException();
      }
      liveness.heard(); // Part of a frame counts too.
      more = !direct.hasRemaining();
      take(received.put(direct.flip()).flip());
    }
  }

  private boolean wantsBytes() {
    return state == State.SHAKING_HANDS || (state == State.OPEN && reading);
  }

  private ByteBuffer emptyBuffer() {
    ByteBuffer received = shared.buffers.received.clear();
    if (tls != null) {
      tls.restore(received);
    }
    return received;
  }

  private void take(ByteBuffer received) throws IOException {
    if (tls == null) {
      frames.read(received);
      return;
    }
    boolean wasOpen = state == State.OPEN;
    ByteBuffer decrypted = shared.buffers.decrypted.clear();
    try {
      tls.decrypt(received, decrypted);
    } finally {
      // The last message may come together with the end of TLS.
      if (tls.isEstablished()) {
        if (!wasOpen) {
          open();
        }
        frames.read(decrypted.flip());
      }
    }
    if (state == State.SHAKING_HANDS && tls.needsWork()) {
      handOver(tls);
    }
    if (!wasOpen || !socket().out.isEmpty()) {
      watch();
    }
  }

  private void handOver(Tls handshake) {
    state = State.WORKING;
    shared.handshakeWork.execute(
        () -> {
          handshake.work();
          shared.loop.execute(this::resumeHandshake);
        });
  }

  private void resumeHandshake() {
    try {
      if (state == State.WORKING) {
        state = State.SHAKING_HANDS;
        take(emptyBuffer().flip());
      }
    } catch (IOException | RuntimeException e) {
      fail(e);
    }
  }

  private void deliver(Message message) {
    if (state == State.OPEN) {
      requireNonNull(handler).received(message);
    }
  }

  @Override
  public void send(Message message) {
    if (state == State.OPEN) {
      liveness.sent();
      write(Frames.write(message, shared.buffers.frame));
    } else if (state != State.CLOSED) {
      unsent.add(Buffers.copyOf(Frames.write(message, shared.buffers.frame)));
    }
  }

  private void write(ByteBuffer frame) {
    Outgoing out = socket().out;
    try {
      if (tls == null) {
        out.write(frame);
      } else {
        tls.send(frame);
      }
      if (!out.isEmpty()) {
        watch();
      }
    } catch (IOException e) {
      fail(e);
    }
  }

  private void watch() {
    if (socket != null && state != State.CLOSED) {
      int others = state == State.CONNECTING ? OP_CONNECT : socket.out.isEmpty() ? 0 : OP_WRITE;
      int all = others | (wantsBytes() ? OP_READ : 0);
      socket.watch.set(all, patient && state == State.OPEN ? others : all);
    }
  }

  /** Call every second. It sends a pulse if it has been idle, and closes if the other end has. */
  void checkLiveness() {
    if (state == State.OPEN || (!dialled && state != State.WAITING)) {
      Liveness.Step step = liveness.check(wantsBytes());
      if (step == Liveness.Step.CLOSE) {
        close();
      } else if (step == Liveness.Step.PULSE && state == State.OPEN) {
        write(Frames.pulse());
      }
    }
  }

  @Override
  public Bearer bearer() {
    try {
      return tls == null ? Bearer.ANYONE : tls.bearer();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public boolean isWritable() {
    return state == State.OPEN && !socket().out.isFull();
  }

  @Override
  public void setReading(boolean reading) {
    this.reading = reading;
    watch();
  }

  @Override
  public void setPatient(boolean patient) {
    if (this.patient != patient) {
      this.patient = patient;
      watch();
    }
  }

  boolean isClosed() {
    return state == State.CLOSED;
  }

  private void fail(Throwable cause) {
    // One that dials would repeat this every second, so its transport says it once.
    boolean refused = cause instanceof SSLException && !dialled;
    if (isClosed() || (cause instanceof IOException && !refused)) {
      LOG.debug("The link with {} broke", peer, cause);
    } else if (cause instanceof MalformedException || refused) {
      LOG.warn("Closing the link with {}: {}", peer, cause.getMessage());
    } else {
      LOG.error("Closing the link with {}", peer, cause);
    }
    end(cause);
  }

  @Override
  public void close() {
    end(new EOFException("the link was closed"));
  }

  private void end(Throwable cause) {
    State before = state;
    state = State.CLOSED;
    if (before == State.CLOSED) {
      return;
    }
    // A handshake that is merely given up says nothing: the other end may already expect cipher.
    if (tls != null && (before == State.OPEN || cause instanceof SSLException)) {
      EventLoop.closeQuietly(tls::close);
    }
    if (socket != null) {
      socket.watch.closeChannel();
    }
    if (before != State.OPEN) {
      onSettled.accept(cause);
    }
    if (handler != null) {
      // Later, since the close may come from inside a call that the handler is making.
      shared.loop.execute(handler::closed);
    }
  }

  private Socket socket() {
    return requireNonNull(socket);
  }
}
