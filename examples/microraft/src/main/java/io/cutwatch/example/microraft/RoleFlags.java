package io.cutwatch.example.microraft;

import io.cutwatch.probe.Flag;
import io.cutwatch.probe.KeyedFlag;
import io.cutwatch.probe.Probe;
import io.microraft.RaftEndpoint;
import io.microraft.report.RaftTerm;
import org.jspecify.annotations.Nullable;

/** Mirrors a member's role in the flags that {@code watches.yaml} names. For Raft's thread only. */
final class RoleFlags {
  private final RaftEndpoint self;
  private final Flag leader;
  private final OneKey leads;
  private final OneKey campaigns;
  private final OneKey follows;
  private int lastTermLed;

  RoleFlags(Probe probe, RaftEndpoint self) {
    this.self = self;
    leader = probe.flag("leader");
    leads = new OneKey(probe.keyedFlag("leads"));
    campaigns = new OneKey(probe.keyedFlag("campaigns"));
    follows = new OneKey(probe.keyedFlag("follows"));
  }

  void update(RaftTerm state) {
    int term = state.getTerm();
    RaftEndpoint known = state.getLeaderEndpoint();
    boolean leading = self.equals(known);
    if (leading) {
      lastTermLed = term;
    }
    boolean campaigning =
        known == null && self.equals(state.getVotedEndpoint()) && term != lastTermLed;

    campaigns.hold(campaigning ? term + "/" + self.getId() : null);
    follows.hold(known != null && !leading ? term + "/" + known.getId() : null);
    leads.hold(leading ? Integer.toString(term) : null);
    leader.set(leading, "term " + term);
  }

  /** A keyed flag that is true for one key at most. */
  private static final class OneKey {
    private final KeyedFlag flag;
    private @Nullable String held;

    OneKey(KeyedFlag flag) {
      this.flag = flag;
    }

    void hold(@Nullable String key) {
      if (held != null && !held.equals(key)) {
        flag.set(held, false);
      }
      if (key != null) {
        flag.set(key, true);
      }
      held = key;
    }
  }
}
