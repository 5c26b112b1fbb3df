package io.cutwatch.cli;

import io.cutwatch.load.AgentCommand;
import io.cutwatch.load.DemoCommand;
import io.cutwatch.load.SoakCommand;
import io.cutwatch.model.Build;
import java.util.List;
import picocli.AutoComplete;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.IVersionProvider;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ScopeType;
import picocli.CommandLine.Spec;

/** The {@code cutwatch} command itself, and the list of its subcommands. */
@Command(
    name = "cutwatch",
    versionProvider = Commands.Version.class,
    synopsisSubcommandLabel = "COMMAND",
    description =
        "Tells you, while a distributed program runs, whether a bad combined state could have"
            + " occurred.",
    commandListHeading = "%nCommands:%n",
    footerHeading = "%nExamples:%n",
    footer = {
      "  cutwatch demo",
      "  cutwatch check trace.jsonl --watches watches.yaml",
      "  cutwatch run --watches watches.yaml -- ./start-my-service.sh",
      "",
      "Exit status: 0 every watch never held, 1 something was detected, 2 bad usage or",
      "input, 3 nothing detected but something incomplete, 4 the debugger failed,",
      "5 the program under `run` failed and nothing was detected."
    })
final class Commands implements Runnable {
  private static final List<String> NAMES =
      List.of(
          "demo",
          "check",
          "run",
          "cluster",
          "node",
          "ship",
          "retire",
          "credential",
          "revoke",
          "acts",
          "viewers",
          "start",
          "finish",
          "runs",
          "delete",
          "watch",
          "abandon",
          "forget",
          "report",
          "notify",
          "explain",
          "export",
          "open",
          "status",
          "verify",
          "clock",
          "soak",
          "soak-agent",
          "completion");

  @Spec CommandSpec spec;

  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      scope = ScopeType.INHERIT,
      description = "Show this help.")
  boolean help;

  @Option(
      names = {"-V", "--version"},
      versionHelp = true,
      description = "Show the version.")
  boolean version;

  /** Building a subcommand loads its classes, so only the one that is asked for is built. */
  static CommandLine parserFor(String... arguments) {
    String asked = arguments.length == 0 ? "" : arguments[0];
    boolean alone = NAMES.contains(asked) && !asked.equals("completion");
    CommandLine parser = new CommandLine(new Commands());
    for (String name : alone ? List.of(asked) : NAMES) {
      CommandLine subcommand = new CommandLine(create(name));
      // What follows the name of the user's program is that program's.
      subcommand.setStopAtPositional(name.equals("run") || name.equals("notify"));
      parser.addSubcommand(name, subcommand);
    }
    return parser;
  }

  private static Object create(String name) {
    return switch (name) {
      case "check" -> new CheckCommand();
      case "run" -> new RunCommand();
      case "cluster" -> new ClusterCommand();
      case "node" -> new NodeCommand();
      case "ship" -> new ShipCommand();
      case "retire" -> new RetireCommand();
      case "credential" -> new CredentialCommand();
      case "revoke" -> new RevokeCommand();
      case "acts" -> new ActsCommand();
      case "viewers" -> new ViewersCommand();
      case "start" -> new StartCommand();
      case "finish" -> new FinishCommand();
      case "runs" -> new RunsCommand();
      case "delete" -> new DeleteCommand();
      case "watch" -> new WatchCommand();
      case "abandon" -> new AbandonCommand();
      case "forget" -> new ForgetCommand();
      case "notify" -> new NotifyCommand();
      case "report" -> new ReportCommand();
      case "explain" -> new ExplainCommand();
      case "export" -> new ExportCommand();
      case "open" -> new OpenCommand();
      case "status" -> new StatusCommand();
      case "verify" -> new VerifyCommand();
      case "clock" -> new ClockCommand();
      case "demo" -> new DemoCommand();
      case "soak" -> new SoakCommand();
      case "soak-agent" -> new AgentCommand();
      case "completion" -> new Completion();
      default -> throw new IllegalArgumentException(name);
    };
  }

  @Override
  public void run() {
    spec.commandLine().usage(System.err);
    throw new CommandLine.ParameterException(spec.commandLine(), "a command is missing");
  }

  @Command(
      description = "Print a completion script for bash or zsh.",
      footerHeading = "%nExample:%n",
      footer = "  source <(cutwatch completion)")
  static final class Completion implements Runnable {
    @Spec CommandSpec spec;

    @Override
    public void run() {
      System.out.print(AutoComplete.bash(spec.root().name(), spec.root().commandLine()));
    }
  }

  static final class Version implements IVersionProvider {
    @Override
    public String[] getVersion() {
      String version = Commands.class.getPackage().getImplementationVersion();
      return new String[] {"cutwatch " + version + " (commit " + Build.COMMIT + ")"};
    }
  }
}
