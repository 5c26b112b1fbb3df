package io.cutwatch.simulation;

import io.cutwatch.api.Shortage;
import io.cutwatch.ledger.Command;
import io.cutwatch.ledger.LedgerView;
import io.cutwatch.model.HistoryIds;
import io.cutwatch.model.RunFacts;
import io.cutwatch.node.handover.LossAcceptance;
import io.cutwatch.node.handover.Remains;
import io.cutwatch.store.bytes.Copy;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;

/** The two orders that give up history, each held to the truth: it gives up only what is gone. */
final class WriteOffs {
  private final World world;
  private final SimulatedNode asked;
  private final LedgerView ledger;
  private final List<SimulatedNode> answering;

  /** They take no time, so the nodes that answer now are those that count. */
  WriteOffs(World world, SimulatedNode asked) {
    this.world = world;
    this.asked = asked;
    ledger = world.ledger.state();
    answering = world.ledger.memberNodes().stream().filter(asked::reaches).toList();
  }

  /** As {@code cluster remove --accept-loss} does after a leave has stalled. */
  void acceptLoss(SimulatedNode leaver) {
    List<Remains> runs = ledger.runs().stream().map(run -> survey(run.name())).toList();
    var loss = new LossAcceptance(ledger, leaver.id, runs, run -> processes());
    Shortage shown = loss.shortage(List.of());
    if (shown.losesNothing()) {
      return;
    }
    world.note("the operator gives up " + shown.lines());
    for (Shortage.History history : shown.histories()) {
      if (history.run().equals(World.RUN)) {
        FakeSpool spool = world.spool(HistoryIds.parse(history.history()));
        requireGone(spool, history.keptBytes());
        Promises.require(
            history.confirmedBytes() <= spool.length(), "bytes were given up that nobody wrote");
      }
    }
    Promises.require(
        world.faulty || shown.hosts().stream().allMatch(host -> isGone(host.host())),
        "a host that answers was given up");
    world.promises.historyLost();
    loss.losses().forEach(world.ledger::apply);
    loss.writeOffs().forEach(world.ledger::apply);
  }

  private boolean isGone(String host) {
    return world.hosts.stream().anyMatch(each -> each.name.equals(host) && each.gone);
  }

  /** The histories of which no node that answers has all the confirmed bytes, recorded or not. */
  List<FakeSpool> cutShort() {
    Remains remains = survey(World.RUN);
    return world.spools.values().stream()
        .filter(
            spool ->
                remains.cutShort().containsKey(spool.history.id())
                    || Copy.jointLength(
                            remains.copies().getOrDefault(spool.history.id(), List.of()))
                        < Math.min(spool.everReleased(), world.promises.namedLostFrom(spool)))
        .toList();
  }

  /** As {@code abandon --history} does. */
  void abandon(FakeSpool spool) {
    world.promises.historyLost();
    Remains remains = survey(World.RUN);
    remains.recording(ledger, asked.id).forEach(world.ledger::apply);
    world.ledger.apply(
        new Command.Lose(
            World.RUN, new RunFacts.Loss(spool.history.id(), spool.process(), "abandoned")));
    if (answering.size() == world.ledger.members().size()) {
      Map<Long, Long> before = ledger.lengthsOfLost(World.RUN);
      remains.writingOff(ledger).forEach(world.ledger::apply);
      before.forEach(
          (history, length) -> {
            long kept = ledger.lengthsOfLost(World.RUN).getOrDefault(history, 0L);
            if (kept < length) {
              requireGone(world.spool(history), kept);
            }
          });
    }
  }

  private void requireGone(FakeSpool spool, long from) {
    // A log that could not be read is tried again only at a start, and is kept until then.
    List<SimulatedNode> sighted =
        answering.stream()
            .filter(
                node ->
                    Objects.requireNonNull(node.store())
                        .status()
                        .blindSpots()
                        .unreadable()
                        .isEmpty())
            .toList();
    long missing = world.custody.firstMissing(sighted, spool);
    Promises.require(
        from >= missing || missing == world.promises.start(spool),
        "%s was given up from byte %d, but the nodes that answer have it up to %d"
            .formatted(spool.process(), from, missing));
  }

  private Remains survey(String run) {
    return Remains.survey(
        ledger,
        run,
        () ->
            answering.stream()
                .skip(world.bug == PlantedBug.SURVEY_SKIPS_A_NODE ? 1 : 0)
                .map(node -> Objects.requireNonNull(node.store()).copies(run))
                .toList());
  }

  private Map<Long, String> processes() {
    return world.spools.values().stream()
        .collect(Collectors.toMap(spool -> spool.history.id(), FakeSpool::process));
  }
}
