package io.cutwatch.node;

import static io.cutwatch.node.Routes.number;
import static io.cutwatch.node.Routes.text;

import io.cutwatch.api.HttpNode;
import io.cutwatch.model.BadInputException;
import io.cutwatch.model.Excerpt;
import io.cutwatch.watch.Names;
import io.javalin.http.Context;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a checker is asked to explain: a watch or, with none, a detection.
 *
 * @param processes those of the cut to show in detail before any others
 */
record Question(String run, @Nullable String watch, long detection, List<String> processes) {
  Question {
    if (processes.size() > Excerpt.MAX_DETAILED) {
      throw new BadInputException(
          "at most " + Excerpt.MAX_DETAILED + " processes can be shown in detail");
    }
    watch = watch == null ? null : Names.normalize(watch, "a watch's name");
    processes = processes.stream().map(name -> Names.normalize(name, "a process name")).toList();
  }

  static Question in(Context request) {
    String watch = request.queryParam("watch");
    if ((watch == null) == (request.queryParam("detection") == null)) {
      throw new BadInputException("give one of the query parameters \"detection\" and \"watch\"");
    }
    return new Question(
        text(request, "run"),
        watch,
        number(request, "detection", 0),
        request.queryParams("process"));
  }

  String target(String path) {
    return HttpNode.explainTarget(path, run, watch, detection, processes);
  }
}
