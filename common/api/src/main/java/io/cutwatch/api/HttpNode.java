package io.cutwatch.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.cutwatch.model.BadInputException;
import io.cutwatch.model.HistoryIds;
import io.cutwatch.model.Projects;
import io.cutwatch.wire.Address;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.net.URLEncoder;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;
import java.util.UUID;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLSocketFactory;
import org.jspecify.annotations.Nullable;

/**
 * Makes single HTTP requests to one node. An {@link IOException} means that another node, or
 * another try, might do better. {@code silence} is how long the node may send nothing.
 */
public final class HttpNode {
  /** A change that is sent again with the same value of this header is made only once. */
  public static final String IDEMPOTENCY_KEY = "Idempotency-Key";

  /** The name by which the caller knows the node. Unlike {@code Host}, it keeps its case. */
  public static final String CALLED_NAME = "Cutwatch-Node";

  private static final int CONNECT_TIMEOUT_MS = 2_000;

  private final Address address;
  private final @Nullable SSLSocketFactory tls;
  private final String project;

  public HttpNode(Address address, @Nullable SSLSocketFactory tls) {
    this(address, tls, Projects.NONE);
  }

  HttpNode(Address address, @Nullable SSLSocketFactory tls, String project) {
    this.project = project;
    this.address = address;
    this.tls = tls;
  }

  /** A path with a query made of names and values in turn. A null value leaves its name out. */
  public static String target(String path, @Nullable Object... query) {
    StringJoiner target = new StringJoiner("&", path + '?', "").setEmptyValue(path);
    for (int i = 0; i < query.length; i += 2) {
      Object value = query[i + 1];
      if (value != null) {
        target.add(query[i] + "=" + URLEncoder.encode(value.toString(), UTF_8));
      }
    }
    return target.toString();
  }

  /** Asks about a watch or, with none, a detection. */
  public static String explainTarget(
      String path, String run, @Nullable String watch, long detection, List<String> processes) {
    List<Object> query = new ArrayList<>(List.of("run", run));
    query.addAll(watch == null ? List.of("detection", detection) : List.of("watch", watch));
    processes.forEach(process -> query.addAll(List.of("process", process)));
    return target(path, query.toArray());
  }

  public <T> T get(Class<T> type, String target, Duration silence) throws IOException {
    try (InputStream body = stream(target, silence)) {
      return Json.MAPPER.readValue(body, type);
    }
  }

  public byte[] getBytes(String target, Duration silence) throws IOException {
    try (InputStream body = stream(target, silence)) {
      return body.readAllBytes();
    }
  }

  public byte[] readHistory(
      String path, String run, long history, long offset, int length, Duration silence)
      throws IOException {
    String id = HistoryIds.format(history);
    String target = target(path, "run", run, "history", id, "offset", offset, "length", length);
    byte[] bytes = getBytes(target, silence);
    if (bytes.length != length) {
      throw new IOException("the answer broke off");
    }
    return bytes;
  }

  /** Throws unless the node is in touch with a majority, and can serve. */
  public void requireReady(Duration silence) throws IOException {
    stream("/api/ready", silence).close();
  }

  InputStream stream(String target, Duration silence) throws IOException {
    return answer(open("GET", target, silence));
  }

  InputStream stream(String target, String mediaType, Duration silence) throws IOException {
    HttpURLConnection http = open("GET", target, silence);
    http.setRequestProperty("Accept", mediaType);
    InputStream body = answer(http);
    String sent = http.getContentType();
    if (sent != null && !sent.startsWith(mediaType)) {
      body.close();
      throw new IllegalStateException(
          address + " answered with " + sent + ": upgrade nodes and clients together");
    }
    return body;
  }

  List<Reported> detections(String target, Duration silence) throws IOException {
    List<Reported> page = new ArrayList<>();
    try (InputStream body = stream(target, PackedDetections.MEDIA_TYPE, silence)) {
      var reader = new PackedDetections.Reader(body);
      boolean more = true;
      while (more) {
        more = reader.next(sequence -> true, page::add);
      }
    }
    return page;
  }

  void change(String method, String target, UUID key, @Nullable Object body, Duration silence)
      throws IOException {
    HttpURLConnection http = open(method, target, silence);
    http.setRequestProperty(IDEMPOTENCY_KEY, key.toString());
    if (body != null) {
      http.setRequestProperty("Content-Type", "application/json");
      http.setDoOutput(true);
      try (OutputStream out = http.getOutputStream()) {
        Json.MAPPER.writeValue(out, body);
      }
    }
    answer(http).close();
  }

  private HttpURLConnection open(String method, String target, Duration silence)
      throws IOException {
    String scope =
        project.isEmpty() ? "" : (target.contains("?") ? "&" : "?") + "project=" + project;
    URI uri = URI.create((tls == null ? "http://" : "https://") + address + target + scope);
    HttpURLConnection http = (HttpURLConnection) uri.toURL().openConnection(Proxy.NO_PROXY);
    http.setRequestProperty(CALLED_NAME, address.toString());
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
    return http;
  }

  private InputStream answer(HttpURLConnection http) throws IOException {
    int status = http.getResponseCode();
    if (status / 100 == 2) {
      return http.getInputStream();
    }
    String problem = problem(http);
    // A server that is stopping answers with a page of its own.
    if (status == HttpURLConnection.HTTP_UNAVAILABLE || (status / 100 == 5 && !isJson(http))) {
      throw new IOException(problem);
    }
    if (status == HttpURLConnection.HTTP_CONFLICT) {
      throw new UnderWayException(problem);
    }
    if (status / 100 == 4) {
      throw new BadInputException(problem);
    }
    throw new DebuggerException(address + ": " + problem);
  }

  private static boolean isJson(HttpURLConnection http) {
    return String.valueOf(http.getContentType()).startsWith("application/json");
  }

  private static String problem(HttpURLConnection http) throws IOException {
    try (InputStream body = http.getErrorStream()) {
      if (body == null || !isJson(http)) {
        return "HTTP " + http.getResponseCode() + " " + http.getResponseMessage();
      }
      return Json.MAPPER.readValue(body, Problem.class).error();
    }
  }

  /** In words, if a missing or wrong credential is why a request failed. */
  @Nullable String credentialTrouble(IOException failure) {
    return CredentialTrouble.behind(failure, address, tls != null);
  }

  @Override
  public String toString() {
    return address.toString();
  }
}
