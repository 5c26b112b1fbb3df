package io.cutwatch.wire;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.timeout.IdleState;
import io.netty.handler.timeout.IdleStateEvent;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A link on a Netty channel. A frame is a four-byte length and a message; an empty one is a pulse.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write or close ends in Handler.closed.
final class TcpLink extends SimpleChannelInboundHandler<ByteBuf> implements Link {
  private static final Logger LOG = LoggerFactory.getLogger(TcpLink.class);

  private final Encoder encoder;
  private final List<Message> unsent = new ArrayList<>();
  private @Nullable Channel channel;
  private @Nullable Handler handler;
  private boolean closed;

  /** Links of one thread may share the encoder. */
  TcpLink(Encoder encoder) {
    this.encoder = encoder;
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
                channel.eventLoop().execute(handler::closed);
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
    encoder.clear();
    MessageWriter.write(message, encoder);
    writeFrame(channel, encoder.size());
  }

  private void writeFrame(Channel to, int length) {
    ByteBuf frame = to.alloc().ioBuffer(Integer.BYTES + length);
    to.writeAndFlush(
        frame.writeInt(length).writeBytes(encoder.array(), 0, length), to.voidPromise());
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
    sendUnsent();
  }

  private void sendUnsent() {
    List<Message> waiting = List.copyOf(unsent);
    unsent.clear();
    waiting.forEach(this::send);
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, ByteBuf frame) {
    if (frame.isReadable() && !closed && handler != null) {
      handler.received(MessageReader.read(ByteBufUtil.getBytes(frame)));
    }
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof IdleStateEvent idle) {
      if (idle.state() == IdleState.WRITER_IDLE) {
        writeFrame(context.channel(), 0);
      } else if (context.channel().config().isAutoRead()) {
        close();
      }
    }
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
    close();
  }
}
