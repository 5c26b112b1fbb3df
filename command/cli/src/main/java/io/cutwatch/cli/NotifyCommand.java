package io.cutwatch.cli;

import io.cutwatch.api.Debugger;
import io.cutwatch.cli.notify.CommandHook;
import io.cutwatch.cli.notify.Cursors;
import io.cutwatch.cli.notify.Hook;
import io.cutwatch.cli.notify.Notifier;
import io.cutwatch.cli.notify.Webhook;
import io.cutwatch.cli.options.ClusterOptions;
import io.cutwatch.cli.options.NameConverter;
import io.cutwatch.launch.ExitStatus;
import io.cutwatch.model.BadInputException;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    description =
        "Start a command or call a webhook for each detection, with the detection as JSON on its"
            + " standard input or in the body. What fails is tried again.",
    footerHeading = "%nExamples:%n",
    footer = {
      "  cutwatch notify --state notified --webhook https://alerts.example/cutwatch",
      "  cutwatch notify --run nightly-41 -- ./collect-thread-dumps.sh"
    })
final class NotifyCommand implements Callable<Integer> {
  @Parameters(
      paramLabel = "COMMAND",
      description = "A program and its arguments. No shell is used.")
  List<String> command = new ArrayList<>();

  @Option(names = "--webhook", paramLabel = "URL", description = "POST each detection here.")
  @Nullable String webhook;

  @Option(
      names = "--run",
      paramLabel = "RUN",
      converter = NameConverter.class,
      description =
          "Only this run, from its first detection until its verdicts are final. Default: every"
              + " run, from now until it is stopped.")
  @Nullable String run;

  @Option(
      names = "--state",
      paramLabel = "FILE",
      description = "Remember here what was delivered, and carry on from there after a restart.")
  @Nullable Path state;

  @Option(
      names = "--timeout",
      paramLabel = "DURATION",
      description = "How long one delivery may take. Default: 1m.")
  Duration timeout = Duration.ofMinutes(1);

  @Option(
      names = "--incidents",
      description =
          "Deliver incidents in place of detections: each as it begins, and every 30 s in which it grew.")
  boolean incidents;

  @Mixin ClusterOptions cluster;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if ((webhook == null) == command.isEmpty()) {
      throw new BadInputException("give either a command or --webhook");
    }
    if (timeout.isZero()) {
      throw new BadInputException("--timeout must be above 0");
    }
    Hook hook = webhook == null ? new CommandHook(command, timeout) : new Webhook(webhook, timeout);
    Cursors cursors = Cursors.open(state);
    try (Debugger debugger = cluster.connect()) {
      var notifier = new Notifier(debugger, run, hook, cursors).byIncident(incidents);
      Lifetime.onSignal(notifier::stop);
      return notifier.run() ? ExitStatus.OK : ExitStatus.CUT_SHORT;
    }
  }
}
