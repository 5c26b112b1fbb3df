package io.cutwatch.load;

import io.cutwatch.api.Reported;
import io.cutwatch.api.Verdict;
import io.cutwatch.api.WatchReport;
import io.cutwatch.launch.ExitStatus;
import io.cutwatch.load.rig.Rig;
import io.cutwatch.load.rig.Workspace;
import io.cutwatch.load.soak.Delay;
import io.cutwatch.load.soak.Setup;
import io.cutwatch.load.soak.Trial;
import io.cutwatch.load.soak.Window;
import io.cutwatch.load.tidewater.Counter;
import io.cutwatch.load.tidewater.Payload;
import io.cutwatch.load.tidewater.Shape;
import io.cutwatch.load.tidewater.Topology;
import io.cutwatch.load.tidewater.Watches;
import io.cutwatch.load.tidewater.Workload;
import io.cutwatch.model.TermCount;
import io.cutwatch.probe.StampKind;
import io.cutwatch.report.Table;
import io.cutwatch.report.TextReport;
import io.cutwatch.report.Units;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Ansi;
import picocli.CommandLine.Mixin;

/** {@code cutwatch demo}: a small soak, told as a story. */
@Command(
    name = "demo",
    description =
        "Watch a small service on a real cluster, and catch its split brain. Takes half a minute.")
public final class DemoCommand implements Callable<Integer> {
  private static final Workload WORKLOAD =
      new Workload(0.02, 20_000, 1, Shape.STANDARD, Payload.STANDARD, 0, 1_000, 10_000, 0, 1);

  @Mixin private ScratchOption scratch = new ScratchOption();

  @Override
  public Integer call() throws IOException, InterruptedException {
    Trial.Outcome outcome;
    heading("1. Starting the debugger");
    try (Workspace workspace = scratch.open();
        Rig rig = Rig.local(workspace, 3, List.of(1))) {
      say(
          "Three nodes, each with its own disk: "
              + String.join(", ", rig.nodes().stream().map(Object::toString).toList()));
      showWatches();
      int processes = new Topology(WORKLOAD.scale(), WORKLOAD.shape()).processes();
      heading("3. Running a settlement service of " + processes + " processes, on real sockets");
      say("Leadership and locks change hands all the time. One handoff has a bug.");
      System.out.println();
      outcome =
          new Trial(rig, WORKLOAD, new Setup(StampKind.DEFAULT, 1, 1, null, null, null, 1))
              .run(new Narrator());
      showVerdicts(outcome);
    }
    heading("5. Cleaned up");
    say("Your own program:  ./cutwatch run --watches FILE -- COMMAND");
    say("A measured load:   ./cutwatch soak --scale 0.05 --seconds 10");
    return outcome.answers().allRight() ? ExitStatus.OK : ExitStatus.FAILED;
  }

  private static void showWatches() {
    heading("2. Adding watches: combined states that must never be possible");
    Table table = new Table("watch", "condition");
    Watches.of(WORKLOAD).forEach(table::add);
    System.out.print(table.text("   "));
  }

  private static void showVerdicts(Trial.Outcome outcome) {
    heading(
        "4. The final verdicts, "
            + Units.duration(Math.round(outcome.finishSeconds() * 1e6))
            + " after the finish");
    Table table = new Table("watch", "verdict", "its terms held");
    for (WatchReport watch : outcome.report().watches()) {
      long held = watch.terms().stream().mapToLong(TermCount::held).sum();
      String verdict =
          watch.verdict() == Verdict.DETECTED ? "DETECTED" : watch.verdict().toString();
      table.add(watch.name(), verdict, Units.count(held, "time"));
    }
    System.out.println(table.text("   "));
    if (outcome.answers().allRight()) {
      say(
          "\"never-held\" is a proof: no ordering of this run's "
              + Units.count(outcome.messages(), "message"));
      say("lets the terms hold together. Every answer agrees with what the service knows it did.");
      Double delay = Delay.percentileMillis(outcome.delays(), 100);
      if (delay != null) {
        say(
            "The split brain was stored and reported "
                + Units.duration(Math.round(delay * 1000))
                + " after it began.");
      }
    } else {
      say("These answers disagree with what the service knows it did, which is a bug in Cutwatch:");
      outcome.answers().problems().forEach(DemoCommand::say);
    }
  }

  private static void heading(String text) {
    System.out.println(Ansi.AUTO.string("\n@|bold " + text + "|@"));
  }

  private static void say(String text) {
    System.out.println("   " + text);
  }

  private static final class Narrator implements Trial.Observer {
    private static final int PERIOD_SECONDS = 2;

    private int seconds;
    private int detections;

    @Override
    public int periodSeconds() {
      return PERIOD_SECONDS;
    }

    @Override
    public synchronized void progressed(Window period, List<Delay> delays, int unreported) {
      seconds += PERIOD_SECONDS;
      if (detections == 0) {
        say(
            "%2d s  %8s messages  %7s flag changes  nothing detected"
                .formatted(
                    seconds,
                    Units.number(period.to().service().count(Counter.DELIVERED)),
                    Units.number(period.to().service().count(Counter.FLAG_CHANGES))));
      }
    }

    @Override
    public synchronized void detected(Reported reported) {
      if (detections++ == 0) {
        System.out.println(
            Ansi.AUTO.string("\n   @|bold,red Caught while the service is still running|@"));
      }
      if (!reported.detection().watch().equals(Watches.TWO_LEADERS)) {
        System.out.println();
        TextReport.of(reported).lines().forEach(DemoCommand::say);
      }
    }
  }
}
