package io.cutwatch.node.handover;

import io.cutwatch.ledger.Command;
import io.cutwatch.ledger.Ledger;
import io.cutwatch.ledger.Presence;
import io.cutwatch.store.StoreAccount;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Has the ledger mark a node absent that stays silent or full, so that its copies are made again
 * elsewhere, and answers for this node. A node is challenged first: one broken link must not move
 * copies.
 */
public final class AbsenceMarker extends LedgerAgent {
  private record Seen(Presence presence, long sinceNanos) {}

  /** Longer than a restart takes. Stand-ins keep new bytes at three copies meanwhile. */
  public static final Duration PATIENCE = Duration.ofMinutes(1);

  private final Duration timeToAnswer;
  private final Duration timeUntilCalled;
  private Map<String, Seen> silent = Map.of();

  /** A node that has been silent for {@code patience} is absent. */
  public AbsenceMarker(String node, Ledger ledger, StoreAccount account, Duration patience) {
    super(node, ledger, account);
    timeToAnswer = patience.dividedBy(6);
    timeUntilCalled = patience.minus(timeToAnswer);
  }

  @Override
  void forget() {
    silent = Map.of(); // If the ledger was away, nobody could answer.
  }

  @Override
  List<Command> look(StoreAccount.Standing standing, long nowNanos) {
    List<Command> commands = new ArrayList<>();
    Presence own = nextPresence(standing);
    if (own != view.presence(node)) {
      commands.add(new Command.SetPresence(node, own));
    }
    Map<String, Seen> next = new HashMap<>();
    standing
        .silentMillis()
        .forEach(
            (member, millis) -> {
              if (millis >= timeUntilCalled.toMillis() && view.isReplaceable(member)) {
                next.put(member, follow(member, nowNanos, commands));
              }
            });
    silent = next;
    return commands;
  }

  /** A store that cannot write keeps its links, so nobody else would challenge it. */
  private Presence nextPresence(StoreAccount.Standing standing) {
    Presence now = view.presence(node);
    if (standing.unwritableMillis() > 0 && now == Presence.ABSENT) {
      return now;
    }
    if (standing.unwritableMillis() < timeUntilCalled.plus(timeToAnswer).toMillis()
        || !view.isReplaceable(node)) {
      return Presence.PRESENT;
    }
    return now == Presence.PRESENT ? Presence.CHALLENGED : Presence.ABSENT;
  }

  private Seen follow(String member, long nowNanos, List<Command> commands) {
    Presence presence = view.presence(member);
    Seen last = silent.get(member);
    Seen seen = last != null && last.presence() == presence ? last : new Seen(presence, nowNanos);
    long nanos = nowNanos - seen.sinceNanos();
    if (presence == Presence.PRESENT && (last == null || nanos >= timeUntilCalled.toNanos())) {
      commands.add(new Command.SetPresence(member, Presence.CHALLENGED));
      return new Seen(Presence.CHALLENGED, nowNanos);
    }
    if (presence == Presence.CHALLENGED && nanos >= timeToAnswer.toNanos()) {
      commands.add(new Command.SetPresence(member, Presence.ABSENT));
    }
    return seen;
  }
}
