package io.cutwatch.cli.notify;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.cutwatch.model.BadInputException;
import io.cutwatch.os.Daemons;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.OutputStream;
import java.net.HttpURLConnection;
import java.net.MalformedURLException;
import java.net.URI;
import java.net.URL;
import java.net.URLDecoder;
import java.time.Duration;
import java.util.Base64;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/**
 * Posts to the user's URL, and follows no redirect. No message has the URL, which may be secret.
 * The JDK's newer client refuses a host with an underscore, as containers have.
 */
public final class Webhook implements Hook {
  private static final String BAD_URL = "--webhook needs an http or https URL";
  private static final int MAX_PORT = 65_535;

  private final URL url;
  private final Duration timeout;

  public Webhook(String text, Duration timeout) {
    try {
      url = URI.create(URI.create(text).toASCIIString()).toURL();
    } catch (IllegalArgumentException | MalformedURLException e) {
      throw new BadInputException(BAD_URL);
    }
    if (!url.getProtocol().matches("https?")
        || url.getHost().isEmpty()
        || url.getPort() > MAX_PORT) {
      throw new BadInputException(BAD_URL);
    }
    this.timeout = timeout;
  }

  @Override
  public void deliver(byte[] json) throws IOException, InterruptedException {
    var http = (HttpURLConnection) url.openConnection();
    // A connection's own timeouts would not cover a slow upload, or an answer that trickles.
    var answer = new FutureTask<>(() -> post(http, json));
    Daemons.start("webhook", answer);
    try {
      int status = answer.get(TimeUnit.MILLISECONDS.convert(timeout), TimeUnit.MILLISECONDS);
      if (status / 100 != 2) {
        throw new IOException("the webhook answered with status " + status);
      }
    } catch (ExecutionException e) {
      throw new IOException("the webhook failed: " + e.getCause(), e);
    } catch (TimeoutException e) {
      throw new IOException("the webhook took longer than --timeout", e);
    } finally {
      answer.cancel(true);
      http.disconnect();
    }
  }

  private int post(HttpURLConnection http, byte[] json) throws IOException {
    http.setInstanceFollowRedirects(false);
    http.setRequestProperty("Content-Type", "application/json");
    http.setRequestProperty("Accept", "*/*");
    if (url.getUserInfo() != null) {
      String login = URLDecoder.decode(url.getUserInfo().replace("+", "%2B"), UTF_8);
      byte[] withPassword = (login.contains(":") ? login : login + ":").getBytes(UTF_8);
      http.setRequestProperty(
          "Authorization", "Basic " + Base64.getEncoder().encodeToString(withPassword));
    }
    http.setDoOutput(true);
    http.setConnectTimeout(
        (int) Math.min(Integer.MAX_VALUE, TimeUnit.MILLISECONDS.convert(timeout)));
    // Otherwise the JDK may post again by itself, on a new connection.
    http.setFixedLengthStreamingMode(json.length);
    http.connect();
    if (Thread.interrupted()) {
      http.disconnect();
      throw new InterruptedIOException("given up while it was connecting");
    }
    try (OutputStream body = http.getOutputStream()) {
      body.write(json);
    }
    return http.getResponseCode();
  }
}
