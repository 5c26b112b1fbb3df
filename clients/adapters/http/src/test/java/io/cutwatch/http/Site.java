package io.cutwatch.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import io.cutwatch.probe.Probe;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import org.jspecify.annotations.Nullable;

/** A real server on loopback. An end with no probe has no adapter. */
record Site(URI uri, AutoCloseable server) implements AutoCloseable {
  static final InetSocketAddress ANY_PORT = new InetSocketAddress("127.0.0.1", 0);

  static Site jdk(@Nullable Probe probe, HttpHandler handler) throws IOException {
    HttpServer server = HttpServer.create(ANY_PORT, 0);
    server.createContext("/", probe == null ? handler : HttpStamps.handler(probe, handler));
    server.start();
    return new Site(
        URI.create("http://127.0.0.1:" + server.getAddress().getPort()), () -> server.stop(0));
  }

  /** Its headers wait for the body without limit, so that a descheduled handler is not late. */
  static Site jdkWithNoTimer(@Nullable Probe probe, HttpHandler handler) throws IOException {
    return jdk(null, probe == null ? handler : HttpStamps.handler(probe, handler, timeout -> {}));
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

  /** Accepts the one header, and looks at no board. */
  HttpResponse<String> getInAnotherLibrary(Probe probe) throws IOException, InterruptedException {
    HttpResponse<String> response = get(client(null));
    probe.acceptText(response.headers().firstValue(Probe.STAMP_HEADER).orElseThrow());
    return response;
  }

  /** Streams the form {@code token=yours}, and runs an action once the request has its stamp. */
  void upload(HttpClient client, Runnable first) throws IOException, InterruptedException {
    var body =
        HttpRequest.BodyPublishers.ofInputStream(
            () -> {
              first.run();
              return new ByteArrayInputStream("token=yours".getBytes(UTF_8));
            });
    client.send(
        HttpRequest.newBuilder(uri)
            .header("Content-Type", "application/x-www-form-urlencoded")
            .POST(body)
            .build(),
        HttpResponse.BodyHandlers.discarding());
  }

  @Override
  public void close() throws Exception {
    server.close();
  }
}
