import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.List;
import java.util.concurrent.Semaphore;

/** A lock server and two workers, each a process of its own. See docs/tutorial.md. */
public class Service {
  public static void main(String[] arguments) throws Exception {
    if (arguments.length == 0) {
      serve();
    } else {
      Thread.sleep(Long.parseLong(arguments[2]));
      work(arguments[0], URI.create(arguments[1]));
    }
  }

  static void serve() throws Exception {
    Semaphore lock = new Semaphore(1);
    HttpHandler handler =
        exchange -> {
          boolean granted = true;
          if (exchange.getRequestURI().getPath().equals("/acquire")) {
            granted = lock.tryAcquire();
          } else {
            lock.release();
          }
          exchange.sendResponseHeaders(granted ? 204 : 409, -1);
          exchange.close();
        };
    HttpServer server = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
    server.createContext("/", handler);
    server.start();

    String address = "http://127.0.0.1:" + server.getAddress().getPort();
    Process a = java("Service", "worker-a", address, "0");
    Process b = java("Service", "worker-b", address, "1000");
    a.waitFor();
    b.waitFor();
    server.stop(0);
  }

  static void work(String name, URI server) throws Exception {
    HttpClient client = HttpClient.newHttpClient();
    while (!post(client, server.resolve("/acquire"))) {
      Thread.sleep(10);
    }
    System.out.println(name + " opens the ledger");
    post(client, server.resolve("/release"));
    System.out.println(name + " flushes and closes the ledger");
  }

  static boolean post(HttpClient client, URI uri) throws Exception {
    var request = HttpRequest.newBuilder(uri).POST(HttpRequest.BodyPublishers.noBody()).build();
    return client.send(request, HttpResponse.BodyHandlers.discarding()).statusCode() == 204;
  }

  static Process java(String... arguments) throws Exception {
    ProcessBuilder builder = new ProcessBuilder("java").inheritIO();
    builder.command().addAll(List.of(arguments));
    return builder.start();
  }
}
