package io.cutwatch.server.http;

import io.cutwatch.ledger.LedgerView;
import io.cutwatch.model.Projects;
import io.cutwatch.node.requests.LocalDebugger;
import io.cutwatch.watch.Names;
import io.javalin.config.RoutesConfig;
import io.javalin.http.Context;
import io.javalin.http.ForbiddenResponse;
import io.javalin.http.HandlerType;

/** Keeps a request that is made within a project from the runs of all others. */
public final class ProjectGuard implements Routes {
  private static final String NO_PROJECTS = "no-projects";

  private final LocalDebugger debugger;
  private final LedgerView ledger;

  public ProjectGuard(LocalDebugger debugger, LedgerView ledger) {
    this.debugger = debugger;
    this.ledger = ledger;
  }

  /** For a server of one run, which a user may ask whatever their own project is. */
  static void ignoreProjects(RoutesConfig routes) {
    routes.before(request -> request.attribute(NO_PROJECTS, true));
  }

  static String project(Context request) {
    if (request.attribute(NO_PROJECTS) != null) {
      return Projects.NONE;
    }
    String asked = Projects.noneIfNull(Routes.optionalText(request, "project"));
    return asked.isEmpty() ? AccessGuard.bearer(request).project() : Projects.check(asked);
  }

  @Override
  public void addTo(RoutesConfig routes) {
    routes.before(this::check);
  }

  private void check(Context request) {
    String project = project(request);
    boolean starts =
        request.method().equals(HandlerType.POST) && request.path().equals("/api/runs");
    if (project.isEmpty() || starts || Routes.optionalText(request, "run") == null) {
      return;
    }
    String run = Routes.run(request);
    String owner = ledger.projectOfRun(run);
    if (owner == null) {
      if (debugger.caughtUp().deletedRuns().contains(run)) {
        return; // It never comes back, and a repeat of its deletion must succeed.
      }
      owner = ledger.run(run).project();
    }
    if (!owner.equals(project)) {
      throw new ForbiddenResponse(
          "run " + Names.excerpt(run) + " does not belong to " + Projects.describe(project));
    }
  }
}
