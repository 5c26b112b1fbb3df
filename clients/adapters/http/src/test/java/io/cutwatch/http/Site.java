package io.cutwatch.http;

import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import io.cutwatch.http.servlet.StampFilter;
import io.cutwatch.probe.Probe;
import jakarta.servlet.DispatcherType;
import jakarta.servlet.http.HttpServlet;
import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpServletResponse;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.EnumSet;
import org.eclipse.jetty.ee11.servlet.ServletContextHandler;
import org.eclipse.jetty.server.Server;
import org.jspecify.annotations.Nullable;

/** A real server on loopback. An end with no probe has no adapter. */
record Site(URI uri, AutoCloseable server) implements AutoCloseable {
  static final InetSocketAddress ANY_PORT = new InetSocketAddress("127.0.0.1", 0);

  interface Servlet {
    void serve(HttpServletRequest request, HttpServletResponse response) throws IOException;
  }

  static Site jdk(@Nullable Probe probe, HttpHandler handler) throws IOException {
    HttpServer server = HttpServer.create(ANY_PORT, 0);
    server.createContext("/", probe == null ? handler : HttpStamps.handler(probe, handler));
    server.start();
    return new Site(
        URI.create("http://127.0.0.1:" + server.getAddress().getPort()), () -> server.stop(0));
  }

  static Site jetty(@Nullable Probe probe, Servlet servlet) throws Exception {
    ServletContextHandler context = new ServletContextHandler();
    if (probe != null) {
      context
          .addFilter(new StampFilter(probe), "/*", EnumSet.allOf(DispatcherType.class))
          .setAsyncSupported(true);
    }
    context.addServlet(
        new HttpServlet() {
          @Override
          protected void service(HttpServletRequest request, HttpServletResponse response)
              throws IOException {
            servlet.serve(request, response);
          }
        },
        "/*");
    Server server = new Server(ANY_PORT);
    server.setHandler(context);
    server.start();
    return new Site(server.getURI(), server::stop);
  }

  static HttpClient client(@Nullable Probe probe) {
    return client(probe, HttpClient.newBuilder());
  }

  static HttpClient client(@Nullable Probe probe, HttpClient.Builder builder) {
    HttpClient client = builder.version(HttpClient.Version.HTTP_1_1).build();
    return probe == null ? client : HttpStamps.client(probe, client);
  }

  HttpRequest request() {
    return HttpRequest.newBuilder(uri).build();
  }

  HttpResponse<String> get(HttpClient client) throws IOException, InterruptedException {
    return client.send(request(), HttpResponse.BodyHandlers.ofString());
  }

  @Override
  public void close() throws Exception {
    server.close();
  }
}
