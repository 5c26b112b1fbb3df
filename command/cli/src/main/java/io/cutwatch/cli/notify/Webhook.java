package io.cutwatch.cli.notify;

import io.cutwatch.model.BadInputException;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/**
 * Posts to the user's URL, and follows no redirect. No message has the URL, which may be secret.
 */
public final class Webhook implements Hook {
  private final HttpClient client =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private final HttpRequest.Builder request;
  private final Duration timeout;

  public Webhook(String url, Duration timeout) {
    try {
      request = HttpRequest.newBuilder(URI.create(url)).header("Content-Type", "application/json");
    } catch (IllegalArgumentException e) {
      throw new BadInputException("--webhook needs an http or https URL");
    }
    this.timeout = timeout;
  }

  @Override
  public void deliver(byte[] json) throws IOException, InterruptedException {
    // A request's own timeout would not cover the answer's body.
    Future<HttpResponse<Void>> answer =
        client.sendAsync(
            request.POST(HttpRequest.BodyPublishers.ofByteArray(json)).build(),
            HttpResponse.BodyHandlers.discarding());
    try {
      int status =
          answer.get(TimeUnit.MILLISECONDS.convert(timeout), TimeUnit.MILLISECONDS).statusCode();
      if (status / 100 != 2) {
        throw new IOException("the webhook answered with status " + status);
      }
    } catch (ExecutionException e) {
      throw new IOException("the webhook failed: " + e.getCause(), e);
    } catch (TimeoutException e) {
      answer.cancel(true);
      throw new IOException("the webhook took longer than --timeout", e);
    }
  }
}
