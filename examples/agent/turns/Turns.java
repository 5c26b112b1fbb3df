import java.io.IOException;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;

/** Two processes take turns at some work. It knows nothing of Cutwatch. */
public class Turns {
  private static final int PORT = 7411;

  public static void main(String[] arguments) throws Exception {
    if (arguments[0].equals("second")) {
      try (var server = new ServerSocket(PORT, 1, InetAddress.getLoopbackAddress());
          Socket first = server.accept()) {
        first.getInputStream().read();
        Thread.sleep(500); // So the two seldom really overlap.
        work("ledger");
      }
    } else {
      try (Socket second = connect()) {
        boolean isHasty = arguments[0].equals("hasty");
        if (isHasty) {
          second.getOutputStream().write(1);
        }
        work("ledger");
        if (!isHasty) {
          second.getOutputStream().write(1);
        }
      }
    }
  }

  static void work(String file) {
    System.out.println("working on the " + file);
  }

  private static Socket connect() throws IOException, InterruptedException {
    while (true) {
      try {
        return new Socket(InetAddress.getLoopbackAddress(), PORT);
      } catch (ConnectException notYet) {
        Thread.sleep(100);
      }
    }
  }
}
