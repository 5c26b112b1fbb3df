package io.cutwatch.ledger;

import io.cutwatch.wire.HostId;
import io.cutwatch.wire.Placement;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What the ledger knows of the moving of copies in the present epoch, at one moment.
 *
 * @param epoch 0 until a node has first recorded its lengths
 * @param round rises whenever the lengths that must be verified may have risen
 * @param recorded the members that have recorded their lengths in this epoch
 * @param unreported who has yet to say how much was confirmed before this epoch
 * @param groups a bit for each group that has confirmed bytes
 * @param progress of the members that have spoken in this round
 */
public record Handover(
    long epoch,
    long round,
    Set<String> staying,
    Set<String> leaving,
    Set<String> recorded,
    List<Unreported> unreported,
    long groups,
    Map<String, Progress> progress) {
  /**
   * How far a node is with the groups that belong on it.
   *
   * @param verifiedGroups a bit for each whose recorded bytes it has all read back from segments
   * @param bytesToGo those that it has yet to fetch, plus those that it has yet to read back
   */
  public record Progress(long verifiedGroups, long bytesToGo) {}

  /**
   * A host that may have confirmed more of a run than the ledger knows.
   *
   * @param history null unless the host has given its list, and only this history went on
   */
  public record Unreported(String run, HostId host, @Nullable Long history) {}

  /**
   * Whether the recorded lengths cover every byte that was confirmed with the leaver's help. It
   * knows that itself, and so do the hosts together.
   */
  public boolean knowsLengthsOn(String leaver) {
    return epoch > 0 && (recorded.contains(leaver) || unreported.isEmpty());
  }

  /** The groups with bytes that too few of the staying members have verified, a bit for each. */
  public long unverifiedGroups() {
    long once = 0;
    long twice = 0;
    for (String member : staying) {
      Progress own = progress.get(member);
      long verified = own == null ? 0 : own.verifiedGroups();
      twice |= once & verified;
      once |= verified;
    }
    return groups & ~(Placement.quorumOf(staying.size()) == 1 ? once : twice);
  }

  public boolean permitsRemoval(String leaver) {
    return knowsLengthsOn(leaver) && unverifiedGroups() == 0;
  }
}
