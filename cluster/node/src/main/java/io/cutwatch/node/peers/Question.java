package io.cutwatch.node.peers;

import io.cutwatch.api.HttpNode;
import io.cutwatch.model.BadInputException;
import io.cutwatch.model.Detection;
import io.cutwatch.model.Excerpt;
import io.cutwatch.watch.Names;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a checker is asked to explain: a watch or, with none, a detection.
 *
 * @param processes those of the cut to show in detail before any others
 */
public record Question(String run, @Nullable String watch, long detection, List<String> processes) {
  /** Less than a client waits. A checker that is opening goes on, for the client's next try. */
  public static final Duration PATIENCE = Duration.ofSeconds(6);

  /** For a series' first answer. A busy checker gives a question one slice for each long step. */
  public static final Duration PATIENCE_FOR_EVIDENCE = Duration.ofSeconds(20);

  public Question {
    if (processes.size() > Excerpt.MAX_DETAILED) {
      throw new BadInputException(
          "at most " + Excerpt.MAX_DETAILED + " processes can be shown in detail");
    }
    watch = watch == null ? null : Names.normalize(watch, "a watch's name");
    processes = processes.stream().map(name -> Names.normalize(name, "a process name")).toList();
  }

  /** Refuses a process that is not in the cut. */
  public void checkProcessesOf(Detection asked) {
    for (String process : processes) {
      if (asked.cut().stream().noneMatch(entry -> entry.process().equals(process))) {
        throw new BadInputException(
            "the cut of detection " + detection + " has no " + Names.excerpt(process));
      }
    }
  }

  String target(String path, Job job) {
    String ofJob = HttpNode.target("", "shares", job.shares(), "share", job.share());
    return HttpNode.explainTarget(path, run, watch, detection, processes) + ofJob.replace('?', '&');
  }
}
