package io.cutwatch.cli;

import io.cutwatch.api.Debugger;
import io.cutwatch.cli.console.Terminal;
import io.cutwatch.cli.options.ClusterOptions;
import io.cutwatch.launch.ExitStatus;
import io.cutwatch.model.Act;
import io.cutwatch.model.Projects;
import io.cutwatch.report.Table;
import io.cutwatch.report.Units;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    description = "List who deleted, removed, abandoned, forgot or revoked what.",
    footerHeading = "%nExample:%n",
    footer = "  cutwatch acts --project pay")
final class ActsCommand implements Callable<Integer> {
  @Option(names = "--json", description = "Print JSON.")
  boolean json;

  @Mixin ClusterOptions cluster;

  @Override
  public Integer call() throws IOException {
    try (Debugger debugger = cluster.connect()) {
      List<Act> acts = debugger.acts();
      if (json) {
        Terminal.printJson(Map.of("acts", acts));
      } else {
        Table table = new Table("when", "who", "from", "project", "what");
        acts.forEach(
            act ->
                table.add(
                    Units.date(act.micros()),
                    act.who(),
                    act.from(),
                    Projects.noneIfNull(act.project()),
                    act.what()));
        System.out.print(acts.isEmpty() ? "No acts.\n" : table.text(""));
      }
    }
    return ExitStatus.OK;
  }
}
