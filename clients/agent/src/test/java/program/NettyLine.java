package program;

import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.DefaultFileRegion;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;

/** Netty's transports: netty-nio and netty-epoll. It reads whatever comes, at once. */
final class NettyLine extends SimpleChannelInboundHandler<ByteBuf> implements Line {
  private static final ByteBuffer END = ByteBuffer.allocate(0);

  private final SocketChannel channel;
  private final BlockingQueue<ByteBuffer> arrived = new LinkedBlockingQueue<>();
  private ByteBuffer current = ByteBuffer.allocate(0);

  private NettyLine(SocketChannel channel) {
    this.channel = channel;
  }

  static Listener listen(String transport, InetSocketAddress address) throws InterruptedException {
    BlockingQueue<Line> accepted = new LinkedBlockingQueue<>();
    new ServerBootstrap()
        .group(group(transport))
        .channel(
            isNative(transport) ? EpollServerSocketChannel.class : NioServerSocketChannel.class)
        .childHandler(handingTo(accepted))
        .bind(address)
        .sync();
    return accepted::take;
  }

  static Line connect(String transport, InetSocketAddress address) throws InterruptedException {
    BlockingQueue<Line> connected = new LinkedBlockingQueue<>();
    new Bootstrap()
        .group(group(transport))
        .channel(isNative(transport) ? EpollSocketChannel.class : NioSocketChannel.class)
        .handler(handingTo(connected))
        .connect(address)
        .sync();
    return connected.take();
  }

  private static boolean isNative(String transport) {
    return transport.equals("netty-epoll");
  }

  private static EventLoopGroup group(String transport) {
    return new MultiThreadIoEventLoopGroup(
        1, isNative(transport) ? EpollIoHandler.newFactory() : NioIoHandler.newFactory());
  }

  private static ChannelInitializer<SocketChannel> handingTo(BlockingQueue<Line> lines) {
    return new ChannelInitializer<>() {
      @Override
      protected void initChannel(SocketChannel channel) {
        channel.config().setOption(ChannelOption.ALLOW_HALF_CLOSURE, true);
        var line = new NettyLine(channel);
        channel.pipeline().addLast(line);
        lines.add(line);
      }
    };
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, ByteBuf bytes) {
    arrived.add(ByteBuffer.wrap(ByteBufUtil.getBytes(bytes)));
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof ChannelInputShutdownEvent) {
      arrived.add(END);
    }
  }

  @Override
  public int read(byte[] into) throws InterruptedException {
    if (!current.hasRemaining()) {
      current = arrived.take();
    }
    int count = Math.min(into.length, current.remaining());
    current.get(into, 0, count);
    return current == END ? -1 : count;
  }

  /** In two parts, which Netty gathers, unless there is but one byte. */
  @Override
  public void write(byte[] bytes) throws InterruptedException {
    int half = bytes.length / 2;
    if (half > 0) {
      channel.write(Unpooled.wrappedBuffer(bytes, 0, half));
    }
    channel.writeAndFlush(Unpooled.wrappedBuffer(bytes, half, bytes.length - half)).sync();
  }

  @Override
  public void sendFile(Path file) throws InterruptedException {
    channel.writeAndFlush(new DefaultFileRegion(file.toFile(), 0, file.toFile().length())).sync();
  }

  @Override
  public void close() throws InterruptedException {
    channel.close().sync();
  }

  @Override
  public void shutdownOutput() throws InterruptedException {
    channel.shutdownOutput().sync();
  }
}
