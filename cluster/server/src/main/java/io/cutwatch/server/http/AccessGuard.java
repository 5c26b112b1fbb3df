package io.cutwatch.server.http;

import static java.util.Objects.requireNonNull;

import io.cutwatch.ledger.LedgerView;
import io.cutwatch.model.Projects;
import io.cutwatch.node.requests.LocalDebugger;
import io.cutwatch.wire.Bearer;
import io.cutwatch.wire.Credential;
import io.cutwatch.wire.Role;
import io.javalin.config.RoutesConfig;
import io.javalin.http.Context;
import io.javalin.http.ForbiddenResponse;
import io.javalin.http.HandlerType;
import io.javalin.http.UnauthorizedResponse;
import java.io.IOException;
import java.io.OutputStream;
import java.security.cert.X509Certificate;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Holds each request to what its credential allows. What is not listed here is for nodes alone. */
public final class AccessGuard implements Routes {
  private static final String BEARER = Bearer.class.getName();
  private static final String RECHECK = AccessGuard.class.getName();
  private static final String CERTIFICATES = "jakarta.servlet.request.X509Certificate";

  /** Clients ask this first, so a refusal here would hide the one that matters. */
  private static final String FOR_EVERY_ROLE = "GET /api/ready";

  /** These need an administrator of every project. */
  private static final Set<String> OF_THE_CLUSTER =
      Set.of(
          "DELETE /api/members",
          "GET /api/shortage",
          "POST /api/shortage",
          "GET /api/ledger",
          "DELETE /api/credentials");

  private static final Map<String, Role> OF_A_PROJECT = new HashMap<>();

  static {
    allow(Role.VIEW, "GET /", "", "metrics");
    allow(Role.VIEW, "GET /page/", LivePage.FILES.toArray(String[]::new));
    allow(Role.VIEW, "GET /api/", "access", "status", "runs", "acts", "watches", "report");
    allow(Role.VIEW, "GET /api/", "detections", "headlines", "incidents", "search", "explain");
    allow(Role.VIEW, "GET /api/", "stream", "settled", "timings", "processes", "seen-roster");
    allow(Role.VIEW, "GET /api/", "histories", "history", "preludes", "rechecks", "export");
    allow(Role.RUN, "POST /api/", "runs", "finish", "watches", "rearm");
    allow(Role.ADMINISTER, "POST /api/", "abandon");
    allow(Role.ADMINISTER, "DELETE /api/", "runs", "watches", "hosts");
  }

  private final @Nullable Credential credential;
  private final LocalDebugger debugger;
  private final LedgerView ledger;
  private final BooleanSupplier serving;

  public AccessGuard(
      @Nullable Credential credential,
      LocalDebugger debugger,
      LedgerView ledger,
      BooleanSupplier serving) {
    this.serving = serving;
    this.credential = credential;
    this.debugger = debugger;
    this.ledger = ledger;
  }

  private static void allow(Role role, String start, String... endings) {
    for (String ending : endings) {
      OF_A_PROJECT.put(start + ending, role);
    }
  }

  /** The port for viewers has a guard of its own, and no bearers. */
  static Bearer bearer(Context request) {
    return Objects.requireNonNullElse(request.attribute(BEARER), Bearer.ANYONE);
  }

  /** For a request that lasts: whether its credential still counts. */
  static boolean isStillValid(Context request) {
    BooleanSupplier recheck = request.attribute(RECHECK);
    return recheck == null || recheck.getAsBoolean();
  }

  /** The body of the answer. Each write fails once the request's credential has lapsed. */
  static OutputStream bodyOf(Context request) throws IOException {
    OutputStream body = request.res().getOutputStream();
    return new OutputStream() {
      @Override
      public void write(int value) throws IOException {
        write(new byte[] {(byte) value});
      }

      @Override
      public void write(byte[] bytes, int from, int length) throws IOException {
        requireStillValid(request);
        body.write(bytes, from, length);
      }

      @Override
      public void flush() throws IOException {
        requireStillValid(request);
        body.flush();
      }
    };
  }

  /** Waits for a change's body, which its sender may have held back until after a revocation. */
  static void admitBody(Context request, LocalDebugger debugger) {
    if (bearer(request).isIssued() && request.bodyAsBytes().length > 0) {
      debugger.caughtUp();
    }
    requireStillValid(request);
  }

  private static void requireStillValid(Context request) {
    if (request.status().isSuccess() && !isStillValid(request)) {
      throw new UnauthorizedResponse("the credential was revoked, or has expired, meanwhile");
    }
  }

  @Override
  public void addTo(RoutesConfig routes) {
    Credential own = credential;
    if (own != null) {
      routes.before(
          request -> {
            X509Certificate[] shown = requireNonNull(request.attribute(CERTIFICATES));
            Bearer bearer = own.bearerOf(shown[0]);
            request.attribute(BEARER, bearer);
            if (bearer.isIssued()) {
              check(request, bearer);
            }
          });
    }
  }

  private void check(Context request, Bearer bearer) {
    // No change may follow a revocation, and a node that has just started knows of none.
    if (!request.method().equals(HandlerType.GET) || !serving.getAsBoolean()) {
      debugger.caughtUp();
    }
    String lapse = lapse(bearer);
    if (lapse != null) {
      throw new UnauthorizedResponse(lapse);
    }
    String objection =
        objection(
            request.method().name() + " " + request.path(), bearer, ProjectGuard.project(request));
    if (objection != null) {
      throw new ForbiddenResponse(objection);
    }
    request.attribute(RECHECK, (BooleanSupplier) () -> lapse(bearer) == null);
  }

  private @Nullable String lapse(Bearer bearer) {
    return bearer.lapse(ledger.revoked()::contains);
  }

  private static @Nullable String objection(String route, Bearer bearer, String project) {
    if (OF_THE_CLUSTER.contains(route)) {
      return bearer.objection(Role.ADMINISTER, Projects.NONE);
    }
    Role needed = route.equals(FOR_EVERY_ROLE) ? bearer.role() : OF_A_PROJECT.get(route);
    return needed == null
        ? "only the cluster's own credential may ask for that, if it exists"
        : bearer.objection(needed, project);
  }
}
