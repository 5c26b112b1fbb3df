package io.cutwatch.node.requests;

import io.cutwatch.api.Shortage;
import io.cutwatch.ledger.Command;
import io.cutwatch.ledger.LedgerView;
import io.cutwatch.model.BadInputException;
import io.cutwatch.node.handover.Leave;
import io.cutwatch.node.handover.LossAcceptance;
import io.cutwatch.node.handover.Remains;
import io.cutwatch.node.handover.RemainsSurvey;
import io.cutwatch.node.peers.Peer;
import io.cutwatch.node.peers.Peers;
import io.cutwatch.node.waiting.Threads;
import io.cutwatch.wire.Address;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** Carries out a user's leave, and what may have to be given up for it. Its calls block. */
public final class Leaves {
  private static final Duration LOOK = Duration.ofMillis(100);
  private static final Duration SURVEY_PATIENCE = Duration.ofSeconds(2);
  private static final int MAX_NAMED = 3;

  private final LedgerView ledger;
  private final Peers peers;

  public Leaves(LedgerView ledger, Peers peers) {
    this.ledger = ledger;
    this.peers = peers;
  }

  /**
   * Returns once the node may be removed, or is no longer leaving.
   *
   * @throws BadInputException if its copies cannot move
   */
  public void awaitHandover(Address node) {
    var leave = new Leave(ledger, node.toString(), System.nanoTime());
    boolean surveyed = false;
    while (true) {
      Leave.State state = leave.look(System.nanoTime());
      if (state == Leave.State.READY || state == Leave.State.CALLED_OFF) {
        return;
      }
      boolean idle = leave.isIdle(System.nanoTime());
      if (state == Leave.State.STALLED || (idle && !surveyed)) {
        refuseIfShort(node);
      }
      surveyed = idle;
      if (state == Leave.State.STALLED) {
        throw refusal(node, leave.obstacle(), "Repeat the leave once that is mended");
      }
      Threads.sleep(LOOK);
    }
  }

  private void refuseIfShort(Address node) {
    Shortage shortage = shortageWithout(node);
    List<String> lines = shortage.lines();
    if (!lines.isEmpty()) {
      String named =
          String.join("; ", lines.subList(0, Math.min(MAX_NAMED, lines.size())))
              + (lines.size() > MAX_NAMED ? "; and " + (lines.size() - MAX_NAMED) + " more" : "");
      throw refusal(
          node,
          causeOf(shortage, node) + " (" + named + ")",
          "Start what is silent and repeat the leave, or delete the run, or see what `%s %s` would give up"
              .formatted(Shortage.REFUSAL, node));
    }
  }

  private static String causeOf(Shortage shortage, Address leaver) {
    List<String> silent = shortage.silentNodes();
    if (shortage.histories().isEmpty() && !silent.contains(leaver.toString())) {
      return "it has a damaged file or unconfirmed pages, so only the hosts can say how much was confirmed";
    }
    return silent.isEmpty()
        ? "no node can account for confirmed history"
        : "the silent nodes " + silent + " may have the only copies of confirmed history";
  }

  private static BadInputException refusal(Address node, String cause, String advice) {
    return new BadInputException(
        "%s cannot hand over its copies, since %s. It is still a member, so keep its disk. %s. To keep the node, restart it with --join"
            .formatted(node, cause, advice));
  }

  Shortage shortage(Address node) {
    requireLeaving(node);
    return shortageWithout(node);
  }

  void acceptLoss(Address node, Shortage shown, Consumer<Command> commit) {
    requireLeaving(node);
    LossAcceptance loss = lossOfRemoving(node, newSurvey());
    if (!loss.isWithin(shown)) {
      throw new BadInputException(
          "more would be lost by now than was shown, so nothing was given up; ask again");
    }
    loss.losses().forEach(commit);
    loss.writeOffs().forEach(commit);
  }

  private void requireLeaving(Address node) {
    if (!ledger.leaving().contains(node.toString())) {
      throw new BadInputException(node + " is not leaving");
    }
  }

  /**
   * Commits a loss so that it counts from the end of what the stores have. Bytes that they lack are
   * given up only if every node answers.
   */
  void abandon(String run, Runnable commitLoss, Consumer<Command> commit) {
    RemainsSurvey survey = newSurvey();
    Remains remains = survey.of(run);
    remains.recording(ledger, peers.self().toString()).forEach(commit);
    commitLoss.run();
    if (survey.silentNodes().isEmpty()) {
      remains.writingOff(ledger).forEach(commit);
    }
  }

  private RemainsSurvey newSurvey() {
    return new RemainsSurvey(ledger, peers, SURVEY_PATIENCE);
  }

  private Shortage shortageWithout(Address node) {
    RemainsSurvey survey = newSurvey();
    LossAcceptance loss = lossOfRemoving(node, survey);
    return loss.shortage(survey.silentNodes().stream().map(Address::toString).toList());
  }

  private LossAcceptance lossOfRemoving(Address node, RemainsSurvey survey) {
    List<Remains> runs = ledger.runs().stream().map(run -> survey.of(run.name())).toList();
    return new LossAcceptance(
        ledger,
        node.toString(),
        runs,
        run ->
            peers.histories(run, survey.answeringNodes()).stream()
                .collect(Collectors.toMap(Peer.Held::history, Peer.Held::process)));
  }
}
