package io.cutwatch.http;

import io.cutwatch.harness.Timing;
import java.net.http.HttpClient;

/** Times HTTP with and without the adapter. Run it with {@code clients/adapters/benchmark http}. */
public final class Benchmark {
  private static final int REQUESTS = 10_000;

  private Benchmark() {}

  public static void main(String[] arguments) throws Exception {
    Timing.compare(
        "HTTP, JDK client to JDK server",
        REQUESTS,
        (requests, client, server) ->
            time(
                requests,
                Site.client(client),
                Site.jdk(server, JdkHttpTest.answering(204, () -> {}))));
    Timing.compare(
        "HTTP, JDK client to a servlet in Jetty",
        REQUESTS,
        (requests, client, server) ->
            time(
                requests,
                Site.client(client),
                Container.JETTY.start(
                    server, (request, response) -> response.getWriter().print("hello"))));
  }

  private static long time(int requests, HttpClient client, Site site) throws Exception {
    try (site) {
      long start = System.nanoTime();
      for (int i = 0; i < requests; i++) {
        site.get(client);
      }
      return System.nanoTime() - start;
    }
  }
}
