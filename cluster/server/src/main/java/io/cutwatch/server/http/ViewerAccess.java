package io.cutwatch.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.javalin.config.RoutesConfig;
import io.javalin.http.Context;
import io.javalin.http.ForbiddenResponse;
import io.javalin.http.HandlerType;
import io.javalin.http.UnauthorizedResponse;
import java.security.MessageDigest;
import java.util.Base64;
import java.util.Objects;
import javax.net.ssl.SSLContext;

/** A node's port for viewers, and its guard: a request must have the password, and only read. */
public final class ViewerAccess implements Routes {
  public static final String USER = "viewer";

  private final int port;
  private final SSLContext tls;
  private final byte[] authorization;

  public ViewerAccess(int port, SSLContext tls, String password) {
    this.port = port;
    this.tls = tls;
    String encoded = Base64.getEncoder().encodeToString((USER + ":" + password).getBytes(UTF_8));
    authorization = ("Basic " + encoded).getBytes(UTF_8);
  }

  public int port() {
    return port;
  }

  SSLContext tls() {
    return tls;
  }

  @Override
  public void addTo(RoutesConfig routes) {
    routes.before(this::check);
  }

  private void check(Context request) {
    String shown = Objects.requireNonNullElse(request.header("Authorization"), "");
    if (!MessageDigest.isEqual(authorization, shown.getBytes(UTF_8))) {
      request.header("WWW-Authenticate", "Basic realm=\"Cutwatch\", charset=\"UTF-8\"");
      throw new UnauthorizedResponse("sign in as \"" + USER + "\", with the viewers' password");
    }
    if (!request.method().equals(HandlerType.GET)) {
      throw new ForbiddenResponse("viewers can only read");
    }
  }
}
