package io.cutwatch.wire;

import io.cutwatch.model.ClockAccount;
import io.cutwatch.model.Clocks;
import io.cutwatch.model.RunFacts;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What a shipper asks of the ledger. Any request may be repeated. */
public sealed interface HostRequest {
  /** A request that is moot once its run has been deleted. */
  sealed interface OfRun extends HostRequest {
    String run();
  }

  /**
   * From now on, every run of the project waits at its finish for this host's list.
   *
   * @param earlierSpools the ids that the same spool had before, whose places it takes
   */
  record Register(HostId host, String project, List<Long> earlierSpools) implements HostRequest {}

  /**
   * The host has shipped and listed all that it has of these runs, which need not wait for it any
   * more. It names them, since it may be committed long after the host has looked.
   *
   * @param stays it stays on the list, since more parts of the request follow
   */
  record Retire(HostId host, List<String> runs, boolean stays) implements HostRequest {}

  /** No byte of these histories is shipped until the reply says which ids are taken already. */
  record ClaimIds(String run, List<IdClaim> claims) implements OfRun {}

  /**
   * Adds to a run's listed histories; for one history, the greatest length counts.
   *
   * @param complete the host has now listed all that it had when the run finished. If false, the
   *     run may be unfinished: a host also lists before it retires
   * @param undelivered those of the histories that have not ended, or are not confirmed to their
   *     end
   */
  record ListHistories(
      String run,
      HostId host,
      List<RunFacts.Listed> histories,
      boolean complete,
      List<Long> undelivered)
      implements OfRun {}

  /**
   * How much of a run the host had confirmed, once all was that it had sent before an epoch in
   * which a node leaves.
   *
   * @param complete this is the last part
   */
  record ReportLengths(
      String run, HostId host, long epoch, List<HistoryLength> lengths, boolean complete)
      implements OfRun {}

  /**
   * The answer to a run's roll call.
   *
   * @param unchecked nobody checks the host's wall clock in this run, so the time is its uptime
   * @param lengths of the histories that the host had at this time on its clock, but for those that
   *     it has named or listed
   * @param complete this is the last part
   */
  record AnswerRoll(
      String run,
      HostId host,
      long call,
      long throughMicros,
      boolean unchecked,
      List<HistoryLength> lengths,
      boolean complete)
      implements OfRun {}

  /** No process can go on with these histories, which had these lengths. See {@link Clearance}. */
  record Discarded(String run, List<HistoryLength> lengths) implements OfRun {}

  /** The rest of a history will never arrive. */
  record ReportLoss(String run, RunFacts.Loss loss) implements OfRun {}

  /**
   * The host's list may lack histories. That is a gap if the run still waits for the list, or for
   * the rest of a listed history.
   *
   * @param run null for every run
   * @param unlessListed if not empty, the doubt is only whether the run has these histories listed,
   *     with at least these lengths
   */
  record DoubtList(@Nullable String run, HostId host, String cause, Map<Long, Long> unlessListed)
      implements HostRequest {}

  /**
   * What the host has found out about its clock. It comes before the host's pages and list.
   *
   * @param references ids of the timekeepers that have compared it, and of the clock itself
   * @param breach one that lasts, or the end of the one with this id
   */
  record ReportClock(
      String run,
      String host,
      List<Long> references,
      Clocks.@Nullable Breach breach,
      long breachId,
      ClockAccount account)
      implements OfRun {}

  /**
   * Changes nothing. Just before its reply, the store sends a view that has all that the ledger had
   * committed when this was sent.
   */
  record ConfirmView() implements HostRequest {}
}
