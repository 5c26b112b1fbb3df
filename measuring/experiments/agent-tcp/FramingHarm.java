import io.cutwatch.probe.Probe;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;

/** Prints what a program would notice of framing. It needs CUTWATCH_RUN. */
final class FramingHarm {
  public static void main(String[] arguments) throws Exception {
    var address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    try (Probe probe = Probe.open("harm");
        var server = ServerSocketChannel.open().bind(address);
        var near = SocketChannel.open(server.getLocalAddress());
        var far = server.accept()) {
      var out = new Framing(probe, near);
      out.write(ByteBuffer.allocate(4));
      out.write(ByteBuffer.allocate(4));
      Thread.sleep(100);
      System.out.println("8 bytes sent; available: " + far.socket().getInputStream().available());
      System.out.println("a read of 8 gives " + new Framing(probe, far).read(ByteBuffer.allocate(8)));
      new Framing(probe, far).write(ByteBuffer.allocate(4));
      System.out.println("4 bytes sent; a plain peer reads " + near.read(ByteBuffer.allocate(99)));
    }
  }
}
