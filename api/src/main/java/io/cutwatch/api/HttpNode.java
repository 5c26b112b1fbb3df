package io.cutwatch.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.cutwatch.model.BadInputException;
import io.cutwatch.wire.Address;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.net.URLEncoder;
import java.time.Duration;
import java.util.StringJoiner;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLSocketFactory;
import org.jspecify.annotations.Nullable;

/** Makes single HTTP requests to one node. */
final class HttpNode {
  private static final int CONNECT_TIMEOUT_MS = 2_000;

  private final Address address;
  private final @Nullable SSLSocketFactory tls;

  HttpNode(Address address, @Nullable SSLSocketFactory tls) {
    this.address = address;
    this.tls = tls;
  }

  /** A path with a query made of names and values in turn. A null value leaves its name out. */
  static String target(String path, @Nullable Object... query) {
    StringJoiner target = new StringJoiner("&", path + '?', "").setEmptyValue(path);
    for (int i = 0; i < query.length; i += 2) {
      Object value = query[i + 1];
      if (value != null) {
        target.add(query[i] + "=" + URLEncoder.encode(value.toString(), UTF_8));
      }
    }
    return target.toString();
  }

  /**
   * Returns the body of a successful answer.
   *
   * @throws IOException if another node, or another try, might do better
   */
  InputStream request(String method, String target, @Nullable Object body, Duration silence)
      throws IOException {
    URI uri = URI.create((tls == null ? "http://" : "https://") + address + target);
    HttpURLConnection http = (HttpURLConnection) uri.toURL().openConnection(Proxy.NO_PROXY);
    if (http instanceof HttpsURLConnection https) {
      https.setSSLSocketFactory(tls);
      // Holding the cluster's credential is what makes a peer a node, whatever its host's name.
      https.setHostnameVerifier((host, session) -> true);
    }
    http.setInstanceFollowRedirects(false);
    http.setConnectTimeout(CONNECT_TIMEOUT_MS);
    http.setReadTimeout(Math.toIntExact(silence.toMillis()));
    http.setRequestMethod(method);
    http.setRequestProperty("Accept", "*/*");
    if (body != null) {
      http.setRequestProperty("Content-Type", "application/json");
      http.setDoOutput(true);
      try (OutputStream out = http.getOutputStream()) {
        Json.MAPPER.writeValue(out, body);
      }
    }
    int status = http.getResponseCode();
    if (status / 100 == 2) {
      return http.getInputStream();
    }
    String problem = problem(http);
    if (status == HttpURLConnection.HTTP_UNAVAILABLE) {
      throw new IOException(problem);
    }
    if (status / 100 == 4) {
      throw new BadInputException(problem);
    }
    throw new DebuggerException(address + ": " + problem);
  }

  private static String problem(HttpURLConnection http) throws IOException {
    try (InputStream body = http.getErrorStream()) {
      if (body == null || !String.valueOf(http.getContentType()).startsWith("application/json")) {
        return "HTTP " + http.getResponseCode() + " " + http.getResponseMessage();
      }
      return Json.MAPPER.readValue(body, Problem.class).error();
    }
  }

  @Override
  public String toString() {
    return address.toString();
  }
}
