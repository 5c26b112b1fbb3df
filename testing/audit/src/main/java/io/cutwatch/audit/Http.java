package io.cutwatch.audit;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.util.Optional;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocketFactory;
import javax.net.ssl.TrustManagerFactory;
import org.jspecify.annotations.Nullable;

/** A client written from the API's page alone. It asks one node, and never fails over. */
record Http(@Nullable SSLSocketFactory tls) {
  static final ObjectMapper JSON = new ObjectMapper();
  private static final int TIMEOUT_MILLIS = 10_000;

  static Http showing(Path credential) throws IOException, GeneralSecurityException {
    return showing(credential, credential);
  }

  static Http showing(Path own, Path trusted) throws IOException, GeneralSecurityException {
    char[] password = "cutwatch".toCharArray();
    KeyManagerFactory keys = KeyManagerFactory.getInstance("PKIX");
    keys.init(KeyStore.getInstance(own.toFile(), password), password);
    TrustManagerFactory trust = TrustManagerFactory.getInstance("PKIX");
    trust.init(KeyStore.getInstance(trusted.toFile(), password));
    SSLContext context = SSLContext.getInstance("TLS");
    context.init(keys.getKeyManagers(), trust.getTrustManagers(), null);
    return new Http(context.getSocketFactory());
  }

  HttpURLConnection open(Server node, String path) throws IOException {
    URI uri = URI.create((tls == null ? "http://" : "https://") + node.name() + "/api/" + path);
    HttpURLConnection request = (HttpURLConnection) uri.toURL().openConnection(Proxy.NO_PROXY);
    if (request instanceof HttpsURLConnection secure) {
      secure.setSSLSocketFactory(tls);
      // The certificate names no real host, and it is the only one that is trusted.
      secure.setHostnameVerifier((host, session) -> true);
    }
    request.setConnectTimeout(TIMEOUT_MILLIS);
    request.setReadTimeout(TIMEOUT_MILLIS);
    return request;
  }

  /** Empty if the node cannot serve. A node that blames the request is wrong. */
  Optional<JsonNode> get(Server node, String path) {
    try {
      HttpURLConnection request = open(node, path);
      if (status(request) != HttpURLConnection.HTTP_OK) {
        return Optional.empty();
      }
      try (InputStream body = request.getInputStream()) {
        return Optional.of(JSON.readTree(path.equals("ready") ? new byte[0] : body.readAllBytes()));
      }
    } catch (IOException e) {
      return Optional.empty();
    }
  }

  /** Whether the node said that the change is durable. */
  boolean change(Server node, String method, String path, String key, Object body) {
    try {
      HttpURLConnection request = open(node, path);
      request.setRequestMethod(method);
      request.setRequestProperty("Idempotency-Key", key);
      request.setRequestProperty("Content-Type", "application/json");
      request.setDoOutput(true);
      request.getOutputStream().write(JSON.writeValueAsBytes(body));
      return status(request) == HttpURLConnection.HTTP_NO_CONTENT;
    } catch (IOException e) {
      return false;
    }
  }

  private static int status(HttpURLConnection request) throws IOException {
    int status = request.getResponseCode();
    try (InputStream error = request.getErrorStream()) {
      String cause = error == null ? "" : new String(error.readAllBytes(), UTF_8);
      if (error != null && status != HttpURLConnection.HTTP_UNAVAILABLE) {
        throw new AssertionError(request.getURL() + " answered " + status + " " + cause);
      }
    }
    return status;
  }
}
