package io.cutwatch.server.http;

import io.cutwatch.wire.Address;
import io.cutwatch.wire.Role;
import io.javalin.config.RoutesConfig;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Serves the page's files. It needs no majority, so that the page can show what is wrong. */
public final class LivePage implements Routes {
  /** Nothing inline, nothing from elsewhere, and no way for a script to make markup from text. */
  private static final String POLICY =
      "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self';"
          + " base-uri 'none'; form-action 'none'; frame-ancestors 'none';"
          + " require-trusted-types-for 'script'; trusted-types 'none'";

  static final List<String> FILES =
      List.of(
          "page.css",
          "diagram.css",
          "icon.svg",
          "main.js",
          "api.js",
          "dom.js",
          "place.js",
          "units.js",
          "cluster.js",
          "health.js",
          "header.js",
          "search.js",
          "watches.js",
          "detections.js",
          "incidents.js",
          "explanation.js",
          "diagram.js",
          "overview.js");
  private static final Map<String, String> TYPES =
      Map.of(
          "html", "text/html", "css", "text/css", "js", "text/javascript", "svg", "image/svg+xml");

  /** Which node serves the page, and whether it takes changes at this address. */
  private record Access(String node, boolean readOnly) {}

  private final Access access;

  public LivePage(Address self, boolean readOnly) {
    access = new Access(self.toString(), readOnly);
  }

  @Override
  public void addTo(RoutesConfig routes) {
    routes.get(
        "/api/access",
        request ->
            Routes.answer(
                request,
                new Access(
                    access.node,
                    access.readOnly || !AccessGuard.bearer(request).role().includes(Role.RUN))));
    serve(routes, "/", "index.html");
    FILES.forEach(file -> serve(routes, "/page/" + file, file));
  }

  private static void serve(RoutesConfig routes, String path, String file) {
    String type = TYPES.get(file.substring(file.indexOf('.') + 1)) + "; charset=utf-8";
    routes.get(
        path,
        request ->
            request
                .header("Content-Security-Policy", POLICY)
                .header("Referrer-Policy", "same-origin")
                .contentType(type)
                .result(read(file)));
  }

  static byte[] read(String file) {
    try (InputStream in = LivePage.class.getResourceAsStream("page/" + file)) {
      return Objects.requireNonNull(in, file).readAllBytes();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
