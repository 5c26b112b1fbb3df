package io.cutwatch.server.http;

import io.cutwatch.api.LedgerOutlook;
import io.cutwatch.server.raft.Forcing;
import io.cutwatch.wire.Address;
import io.javalin.config.RoutesConfig;
import io.javalin.http.HttpStatus;
import java.lang.System.Logger.Level;

/** This node's own ledger, served with no majority too. {@code LedgerClient} is the other end. */
public record LedgerRoutes(Forcing forcing) implements Routes {
  @Override
  public void addTo(RoutesConfig routes) {
    routes.get("/api/ledger", request -> Routes.answer(request, forcing.outlook()));
    routes.post(
        "/api/ledger/force",
        request -> {
          var shown =
              new LedgerOutlook.Log(
                  Routes.number(request, "term"), Routes.number(request, "index"));
          String from = Routes.optionalText(request, "from");
          long era = Routes.number(request, "era", LedgerOutlook.ANY_ERA);
          if (from == null) {
            forcing.force(shown, era);
          } else {
            forcing.force(Address.parse(from), shown, era);
          }
          // With no majority, the ledger cannot log it.
          System.getLogger(LedgerRoutes.class.getName())
              .log(
                  Level.WARNING,
                  "The ledger was forced by {0}, from {1}",
                  AccessGuard.bearer(request),
                  request.ip());
          request.status(HttpStatus.NO_CONTENT);
        });
  }
}
