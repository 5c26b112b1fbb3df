package io.cutwatch.wire;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.DecoderException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A link on a Netty channel. An empty frame is a pulse. Netty calls it on its {@link LinkThread},
 * and everybody else on the transport's.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write or close ends in Handler.closed.
final class TcpLink extends ChannelInboundHandlerAdapter implements Link {
  private static final Logger LOG = LoggerFactory.getLogger(TcpLink.class);

  private static final int MAX_SILENT_CHECKS = 5;

  private final FrameCodec codec;
  private final LinkThread thread;
  private final List<Message> unsent = new ArrayList<>();
  private @Nullable Channel channel;
  private @Nullable Handler handler;
  private volatile Supplier<Bearer> bearer = () -> Bearer.ANYONE;
  private volatile boolean closed;
  private boolean sentSinceCheck;
  private volatile boolean heardSinceCheck;
  private int silentChecks;

  /** The codec, with which it writes, is that of the transport's thread. */
  TcpLink(FrameCodec codec, LinkThread thread) {
    this.codec = codec;
    this.thread = thread;
  }

  void attach(Channel channel, Handler handler) {
    this.channel = channel;
    this.handler = handler;
    channel
        .closeFuture()
        .addListener(
            done -> {
              closed = true;
              // Later, since the close may come from inside a call that the handler is making.
              if (!channel.eventLoop().isShuttingDown()) {
                channel.eventLoop().execute(() -> thread.toOwner(handler::closed));
              }
            });
    sendUnsent();
  }

  @Override
  public void send(Message message) {
    if (closed) {
      return;
    }
    if (channel == null || !channel.isActive() || !unsent.isEmpty()) {
      unsent.add(message);
      return;
    }
    sentSinceCheck = true;
    channel.writeAndFlush(codec.write(message, channel.alloc()), channel.voidPromise());
  }

  /** Call every second. It sends a pulse if it has been idle, and closes if the other end has. */
  void checkLiveness() {
    if (channel == null || !channel.isActive()) {
      return;
    }
    silentChecks = heardSinceCheck || !channel.config().isAutoRead() ? 0 : silentChecks + 1;
    heardSinceCheck = false;
    if (silentChecks >= MAX_SILENT_CHECKS) {
      close();
    } else if (!sentSinceCheck) {
      channel.writeAndFlush(
          channel.alloc().ioBuffer(Integer.BYTES).writeInt(0), channel.voidPromise());
    }
    sentSinceCheck = false;
  }

  void identifyBy(SSLEngine tls, Credential credential) {
    bearer =
        () -> {
          try {
            return credential.bearerOf(tls.getSession().getPeerCertificates()[0]);
          } catch (SSLPeerUnverifiedException e) {
            throw new UncheckedIOException(e);
          }
        };
  }

  @Override
  public Bearer bearer() {
    return bearer.get();
  }

  boolean isClosed() {
    return closed;
  }

  @Override
  public boolean isWritable() {
    return channel != null && channel.isActive() && channel.isWritable();
  }

  @Override
  public void setReading(boolean reading) {
    if (channel != null) {
      channel.config().setAutoRead(reading);
    }
  }

  @Override
  public void close() {
    closed = true;
    if (channel != null) {
      channel.close();
    }
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    thread.toOwner(this::sendUnsent);
  }

  private void sendUnsent() {
    List<Message> waiting = List.copyOf(unsent);
    unsent.clear();
    waiting.forEach(this::send);
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object read) throws InterruptedException {
    ByteBuf frame = (ByteBuf) read;
    try {
      int bytes = frame.readableBytes();
      if (bytes > 0 && !closed) {
        Message message = thread.codec.read(frame);
        if (!thread.toOwner(() -> deliver(context, message), bytes)) {
          close(context);
        }
      }
    } finally {
      frame.release();
    }
  }

  private void deliver(ChannelHandlerContext context, Message message) {
    try {
      if (!closed && handler != null) {
        handler.received(message);
      }
    } catch (RuntimeException e) {
      exceptionCaught(context, e);
    }
  }

  private void close(ChannelHandlerContext context) {
    closed = true;
    context.close();
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    heardSinceCheck = true; // Part of a frame counts too.
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    Object peer = context.channel().remoteAddress();
    if (closed || cause instanceof IOException) {
      LOG.debug("The link with {} broke", peer, cause);
    } else if (cause instanceof MalformedException || cause instanceof DecoderException) {
      LOG.warn("Closing the link with {}: {}", peer, cause.getMessage());
    } else {
      LOG.error("Closing the link with {}", peer, cause);
    }
    close(context);
  }
}
