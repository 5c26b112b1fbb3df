package io.cutwatch.http;

import io.cutwatch.http.internal.Outgoing;
import io.cutwatch.http.internal.Proxies;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.Optional;

/** Shows a response's request as the program made it, since a stamp makes requests unequal. */
final class UnstampedResponse {
  private UnstampedResponse() {}

  /** A proxy, so that it also has the methods of later JDKs. */
  @SuppressWarnings("unchecked")
  static <T> HttpResponse<T> of(HttpResponse<T> response, HttpRequest original) {
    Optional<HttpResponse<T>> previous = response.previousResponse().map(p -> of(p, original));
    return Proxies.of(
        HttpResponse.class,
        (proxy, method, arguments) ->
            switch (method.getName()) {
              case "request" -> previous.isEmpty() ? original : unstamped(response.request());
              case "previousResponse" -> previous;
              default -> Proxies.forward(proxy, method, response, arguments);
            });
  }

  private static HttpRequest unstamped(HttpRequest repeated) {
    return HttpRequest.newBuilder(repeated, (name, value) -> !Outgoing.isOwnHeader(name)).build();
  }
}
