package io.cutwatch.ledger;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.Nulls;
import io.cutwatch.model.Act;
import io.cutwatch.model.ClockAccount;
import io.cutwatch.model.ClockJump;
import io.cutwatch.model.Clocks;
import io.cutwatch.model.Conclusion;
import io.cutwatch.model.Detection;
import io.cutwatch.model.Pause;
import io.cutwatch.model.Projects;
import io.cutwatch.model.RunEnding;
import io.cutwatch.model.RunFacts;
import io.cutwatch.model.Share;
import io.cutwatch.model.WatchSpec;
import io.cutwatch.wire.DetectionCodec;
import io.cutwatch.wire.HistoryLength;
import io.cutwatch.wire.HostId;
import io.cutwatch.wire.IdClaim;
import io.cutwatch.wire.Message;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A change to the ledger. The names of these records and their fields are a stored format. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, include = JsonTypeInfo.As.WRAPPER_OBJECT)
@JsonSubTypes({
  @JsonSubTypes.Type(Command.StartRun.class),
  @JsonSubTypes.Type(Command.FinishRun.class),
  @JsonSubTypes.Type(Command.RecordEnding.class),
  @JsonSubTypes.Type(Command.DeleteRun.class),
  @JsonSubTypes.Type(Command.Logged.class),
  @JsonSubTypes.Type(Command.Revoke.class),
  @JsonSubTypes.Type(Command.AddWatches.class),
  @JsonSubTypes.Type(Command.RemoveWatches.class),
  @JsonSubTypes.Type(Command.RearmWatch.class),
  @JsonSubTypes.Type(Command.Vetted.class),
  @JsonSubTypes.Type(Command.IfRoom.class),
  @JsonSubTypes.Type(Command.IfCatalogRoom.class),
  @JsonSubTypes.Type(Command.RegisterHost.class),
  @JsonSubTypes.Type(Command.RetireHost.class),
  @JsonSubTypes.Type(Command.ForgetHost.class),
  @JsonSubTypes.Type(Command.ClaimIds.class),
  @JsonSubTypes.Type(Command.ListHistories.class),
  @JsonSubTypes.Type(Command.DoubtList.class),
  @JsonSubTypes.Type(Command.ReportClock.class),
  @JsonSubTypes.Type(Command.CallRoll.class),
  @JsonSubTypes.Type(Command.AnswerRoll.class),
  @JsonSubTypes.Type(Command.Lose.class),
  @JsonSubTypes.Type(Command.LoseAll.class),
  @JsonSubTypes.Type(Command.AbandonHost.class),
  @JsonSubTypes.Type(Command.Refuse.class),
  @JsonSubTypes.Type(Command.Done.class),
  @JsonSubTypes.Type(Command.RecordDetections.class),
  @JsonSubTypes.Type(Command.RecordAll.class),
  @JsonSubTypes.Type(Command.Conclude.class),
  @JsonSubTypes.Type(Command.ConcludeAll.class),
  @JsonSubTypes.Type(Command.RaiseSpread.class),
  @JsonSubTypes.Type(Command.SplitShare.class),
  @JsonSubTypes.Type(Command.NarrowShare.class),
  @JsonSubTypes.Type(Command.CallOffSplit.class),
  @JsonSubTypes.Type(Command.PutBasePiece.class),
  @JsonSubTypes.Type(Command.CommitBase.class),
  @JsonSubTypes.Type(Command.KeepEvidence.class),
  @JsonSubTypes.Type(Command.KeepAllEvidence.class),
  @JsonSubTypes.Type(Command.Trim.class),
  @JsonSubTypes.Type(Command.SetPause.class),
  @JsonSubTypes.Type(Command.AskToDiscard.class),
  @JsonSubTypes.Type(Command.Discarded.class),
  @JsonSubTypes.Type(Command.PutMember.class),
  @JsonSubTypes.Type(Command.PutMembers.class),
  @JsonSubTypes.Type(Command.SetZone.class),
  @JsonSubTypes.Type(Command.SetPresence.class),
  @JsonSubTypes.Type(Command.BeginLeave.class),
  @JsonSubTypes.Type(Command.RecordLengths.class),
  @JsonSubTypes.Type(Command.ReportLengths.class),
  @JsonSubTypes.Type(Command.WriteOff.class),
  @JsonSubTypes.Type(Command.Verified.class),
  @JsonSubTypes.Type(Command.CallOffLeave.class),
  @JsonSubTypes.Type(Command.NoteStray.class),
  @JsonSubTypes.Type(Command.ForgetStray.class),
  @JsonSubTypes.Type(Command.FinishLeave.class),
  @JsonSubTypes.Type(Command.EndLeave.class),
  @JsonSubTypes.Type(Command.MarkSlow.class),
  @JsonSubTypes.Type(Command.RemoveMember.class)
})
public sealed interface Command {
  /**
   * Starts a run with its first watches, or not at all. Refused if the name was ever used.
   *
   * @param hosts must list their histories at the finish, besides those that are registered
   * @param onlyTheseHosts registered hosts take no part, as when a trace is played
   * @param retainMillis null to trim no history
   * @param clockToleranceMicros null in logs before version 7, whose runs take clocks to agree
   * @param project only its registered hosts take part. Logs before version 7 lack it
   * @param delayBudgetMillis null for the default
   */
  record StartRun(
      String run,
      @Nullable List<String> roster,
      List<String> hosts,
      List<WatchSpec> watches,
      long nowMicros,
      boolean onlyTheseHosts,
      @Nullable Long retainMillis,
      @Nullable Long clockToleranceMicros,
      @JsonSetter(nulls = Nulls.AS_EMPTY) String project,
      @Nullable Integer delayBudgetMillis)
      implements Command {

    public StartRun(
        String run,
        @Nullable List<String> roster,
        List<String> hosts,
        List<WatchSpec> watches,
        long nowMicros,
        boolean onlyTheseHosts,
        @Nullable Long retainMillis) {
      this(
          run,
          roster,
          hosts,
          watches,
          nowMicros,
          onlyTheseHosts,
          retainMillis,
          null,
          Projects.NONE,
          null);
    }

    public StartRun(
        String run,
        @Nullable List<String> roster,
        List<String> hosts,
        List<WatchSpec> watches,
        long nowMicros) {
      this(run, roster, hosts, watches, nowMicros, false, null);
    }
  }

  /**
   * Finishes a run. It may be repeated, to give the roster or more hosts. Refused if the roster
   * differs from a known one, or if a watch does not fit it.
   */
  record FinishRun(String run, @Nullable List<String> roster, List<String> hosts, long nowMicros)
      implements Command {}

  /**
   * A start, a finish or an adding, whose watches a node has parsed and held against the roster.
   * The ledger does that only for a bare one, as in logs before version 8.
   *
   * @param noRosterThrough null if the node knew the run's roster. Otherwise this is refused if the
   *     run has got one since, or has a watch that was added after this id was given
   */
  record Vetted(Command command, @Nullable Long noRosterThrough) implements Command {}

  /** Stands for a request that a node has refused, so that a repeat has the first outcome. */
  record Refuse(String cause) implements Command {}

  /** Stands for a request whose several steps are all committed, for the same purpose. */
  record Done() implements Command {}

  /**
   * A command that adds terms, which a node has found room for. Refused if other such commands have
   * taken that room since.
   *
   * @param ceiling the most that {@link LedgerView#termsEverAdded} may be afterwards
   * @param premise null if the room does not depend on one
   */
  record IfRoom(Command command, long terms, long ceiling, @Nullable NoRosterYet premise)
      implements Command {}

  /**
   * The same for a command that adds to what the catalog takes of a node's heap.
   *
   * @param ceiling the most that {@link LedgerView#catalogBytesEverAdded} may be beforehand
   */
  record IfCatalogRoom(Command command, long bytes, long ceiling) implements Command {}

  /** That a run has no roster, and that no watch with a glob was added after this id was given. */
  record NoRosterYet(String run, long lastWatchId) {}

  /**
   * Logs a user's act, unless its command is refused.
   *
   * @param command null for an act of several steps, which is logged before the first
   */
  record Logged(@Nullable Command command, Act act) implements Command {}

  /** Makes the issued credential with this id count no more. */
  record Revoke(String credential) implements Command {}

  /** Deletes a run with its detections. */
  record DeleteRun(String run) implements Command {}

  /** Adds all of the watches or none. One that is there already, just as given, is left alone. */
  record AddWatches(String run, List<WatchSpec> watches) implements Command {}

  /**
   * Removes all of the watches or none. Their detections keep their places in the run's sequence.
   */
  record RemoveWatches(String run, List<String> names) implements Command {}

  record RecordEnding(String run, RunEnding ending) implements Command {}

  /**
   * Checks a watch afresh, for intervals that had not ended by {@code sinceMicros}. Its detections
   * stay, and its arming so far is still checked up to {@code nowMicros}.
   *
   * @param nowMicros null in logs before version 5, whose re-arming gave up the arming so far
   * @param detectionsThen how many the run had at {@code nowMicros}. One that overtook this command
   *     is not recorded again for the new arming. Null in logs before version 6, where it was
   * @param armingThen the watch's id just before {@code nowMicros}, which shows whether another
   *     re-arming overtook this one. Null in logs before version 6
   */
  record RearmWatch(
      String run,
      String watch,
      long sinceMicros,
      @Nullable Long nowMicros,
      @Nullable Long detectionsThen,
      @Nullable Long armingThen)
      implements Command {
    public RearmWatch(String run, String watch, long sinceMicros, @Nullable Long nowMicros) {
      this(run, watch, sinceMicros, nowMicros, null, null);
    }

    /** As if it had been asked for at that later moment. */
    RearmWatch delayedTo(long micros) {
      long since = Long.valueOf(sinceMicros).equals(nowMicros) ? micros : sinceMicros;
      return new RearmWatch(run, watch, since, micros, detectionsThen, armingThen);
    }
  }

  /** A change to the list of hosts, which may reach any run. */
  sealed interface OfHost extends Command {}

  /**
   * Makes a shipper a host of every run of its project that is not finished, and of those to come.
   *
   * @param spool here and below, as in {@link HostId}. Logs before version 6 lack it
   * @param earlierSpools the ids that the same spool had before, whose places it takes
   */
  record RegisterHost(
      String host,
      long spool,
      @JsonSetter(nulls = Nulls.AS_EMPTY) List<Long> earlierSpools,
      @JsonSetter(nulls = Nulls.AS_EMPTY) String project)
      implements OfHost {
    public RegisterHost(String host, long spool, List<Long> earlierSpools) {
      this(host, spool, earlierSpools, Projects.NONE);
    }

    public RegisterHost(String host) {
      this(host, HostId.UNKNOWN_SPOOL, List.of());
    }
  }

  /**
   * Says that every history of the spool has ended, is confirmed and is listed, in some runs.
   *
   * @param runs null in logs before version 6, where it meant all
   * @param stays runs to come must still wait for it
   */
  record RetireHost(String host, long spool, @Nullable List<String> runs, boolean stays)
      implements OfHost {}

  /**
   * Leaves a host out of the runs to come, unless it registers again. Runs that have started still
   * wait for it, since only its shipper can tell what its spools hold.
   *
   * @param connected the spools under that name whose shippers are connected, which stay
   */
  record ForgetHost(String host, @JsonSetter(nulls = Nulls.AS_EMPTY) List<Long> connected)
      implements OfHost {}

  /**
   * Lists histories whose bytes are confirmed. Lists add up; of one history, the longest counts.
   *
   * @param complete the host looked for histories after it had learned of the finish, and has now
   *     listed them all. This confirms its spool
   * @param undelivered those of the histories that have not ended, or are not confirmed to their
   *     end. Logs before version 7 lack it
   */
  record ListHistories(
      String run,
      String host,
      long spool,
      List<RunFacts.Listed> histories,
      boolean complete,
      @JsonSetter(nulls = Nulls.AS_EMPTY) List<Long> undelivered)
      implements Command {
    public ListHistories(
        String run, String host, List<RunFacts.Listed> histories, boolean complete) {
      this(run, host, HostId.UNKNOWN_SPOOL, histories, complete, List.of());
    }
  }

  /**
   * Records for good that a spool's list may lack histories, if the run still waits for that list.
   * Otherwise the histories are lost that it had listed but not delivered.
   *
   * @param run null for every run
   * @param unlessListed if not empty, the doubt is only whether the run has these histories listed,
   *     with at least these lengths
   */
  record DoubtList(
      @Nullable String run, String host, long spool, String cause, Map<Long, Long> unlessListed)
      implements OfHost {}

  /**
   * As {@link io.cutwatch.wire.HostRequest.ReportClock}.
   *
   * @param jump only in logs before version 8
   * @param account null in those
   */
  record ReportClock(
      String run,
      String host,
      List<Long> references,
      Clocks.@Nullable Breach breach,
      long breachId,
      @Nullable ClockJump jump,
      @Nullable ClockAccount account)
      implements Command {}

  /** Records for good that the rest of a history, or a process that never appeared, is lost. */
  record Lose(String run, RunFacts.Loss loss) implements Command {}

  /** As {@link Lose}, for several at once. */
  record LoseAll(String run, List<RunFacts.Loss> losses) implements Command {}

  /**
   * Records for good that a host will not list its histories of this run. Runs that start later do
   * not wait for it, unless it registers again.
   *
   * @param connected the spools under that name whose shippers are connected. They stay registered,
   *     and are abandoned only if the run waits for no other spool of the name
   * @param stays runs to come must still wait for it. Logs before version 8 lack it
   */
  record AbandonHost(
      String run,
      String host,
      @JsonSetter(nulls = Nulls.AS_EMPTY) List<Long> connected,
      boolean stays)
      implements OfHost {
    public AbandonHost(String run, String host, List<Long> connected) {
      this(run, host, connected, false);
    }
  }

  /**
   * Those of an instance that has one already, or of a watch that is gone, are dropped. All are
   * refused if one names another watch.
   *
   * @param factsVersion of the facts that the checker goes by. If that is before {@link
   *     LedgerView#clocksVersion}, nothing is recorded, and the checker must look again
   */
  record RecordDetections(String run, long watchId, List<Encoded> detections, long factsVersion)
      implements Command {
    /** Whatever is known of the clocks, as in logs before version 8. */
    public RecordDetections(String run, long watchId, List<Encoded> detections) {
      this(run, watchId, detections, 0);
    }

    boolean predates(long clocksVersion) {
      return factsVersion != 0 && factsVersion < clocksVersion;
    }

    /**
     * A detection as it is stored, so that no node has to decode it in order to keep it.
     *
     * @param known whether its watch lists it. Null leaves that to the ledger, as logs before
     *     version 8 do
     */
    public record Encoded(String instance, byte[] bytes, @Nullable Boolean known) {
      public Encoded(String instance, byte[] bytes) {
        this(instance, bytes, null);
      }

      public static Encoded of(Detection detection) {
        return of(detection, false);
      }

      public static Encoded of(Detection detection, boolean known) {
        return new Encoded(detection.instance(), DetectionCodec.encode(detection), known);
      }
    }
  }

  /** Made by {@link DetectionBatches}. If a part is refused, the others stand. */
  record RecordAll(List<RecordDetections> parts) implements Command {}

  /**
   * Concludes one share of a watch. Submit it only once the share's detections are committed. It is
   * dropped if the watch is gone or the facts have changed.
   *
   * @param ofVersion8 false in earlier logs, where it counted even if its checker had yet to hear
   *     of the arming's end
   */
  record Conclude(String run, long watchId, Conclusion conclusion, boolean ofVersion8)
      implements Repeatable {
    public Conclude(String run, long watchId, Conclusion conclusion) {
      this(run, watchId, conclusion, true);
    }
  }

  /** Made by {@link ConclusionBatches}. If one is refused, those before it stand. */
  record ConcludeAll(String run, List<Conclude> conclusions) implements Repeatable {}

  /**
   * Asks the hosts of a live run which histories they have.
   *
   * @param afterMicros a time that the run's histories have shown. Null before version 8
   */
  record CallRoll(String run, long number, @Nullable Long afterMicros) implements Repeatable {}

  /** As {@code HostRequest.AnswerRoll}. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  record AnswerRoll(
      String run,
      String host,
      long spool,
      long call,
      long throughMicros,
      boolean unchecked,
      byte[] lengths,
      boolean complete)
      implements Repeatable {}

  /** A change to {@link Run#spread}. It is dropped if it no longer applies, or the run is gone. */
  sealed interface OfSpread extends Command {
    String run();
  }

  /** Divides a run that has just started into so many equal shares, if that is more than it has. */
  record RaiseSpread(String run, int spread) implements OfSpread {}

  /**
   * Begins a move in a live run. It has the racers of each part, the donor's own first. With only
   * those, it gives the share other racers.
   */
  record SplitShare(String run, Share donor, List<List<String>> racers) implements OfSpread {}

  /** Ends a move in a live run. */
  record NarrowShare(String run, Share donor) implements OfSpread {}

  /** Drops the heirs of a move in a live run. */
  record CallOffSplit(String run, Share donor) implements OfSpread {}

  /** A change to a run's {@link Retention}. It is refused once the run is finished. */
  sealed interface OfRetention extends Command {
    String run();
  }

  /**
   * Adds bytes to a base that is being made. The first base to be committed discards the others.
   *
   * @param draft an id that the maker has drawn at random
   */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  record PutBasePiece(String run, long draft, long offset, byte[] bytes) implements OfRetention {
    /** The size of every piece of a base but its last. One command may bring several. */
    public static final int PIECE_BYTES = 64 << 10;
  }

  /**
   * Refused unless {@code parent} is still {@link Retention#startFor} the watches that it covers.
   *
   * @param sources the earlier bases to whose bytes it refers. Logs of release 0.1.0 lack this
   * @param newest the base that must still be the newest. Logs up to release 0.4.0 lack this, and
   *     there a base must cover all of the run's watches
   * @param forgotten the histories that it leaves out and its parent has. All must be {@link
   *     Discarded}
   */
  record CommitBase(
      String run,
      long draft,
      long parent,
      long lastWatchId,
      long nowMicros,
      @JsonSetter(nulls = Nulls.AS_EMPTY) List<Long> sources,
      @Nullable Long newest,
      @JsonSetter(nulls = Nulls.AS_EMPTY) List<Long> forgotten)
      implements OfRetention {
    public CommitBase(
        String run, long draft, long parent, long lastWatchId, long nowMicros, List<Long> sources) {
      this(run, draft, parent, lastWatchId, nowMicros, sources, null, List.of());
    }
  }

  /** Begins a round of the run's {@code Clearance}, for these packed lengths of whole histories. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  record AskToDiscard(String run, byte[] lengths) implements OfRetention {}

  /** Begins a pause, unless the run has one. Null ends it. */
  record SetPause(String run, @Nullable Pause pause) implements OfRetention {}

  /** As {@code HostRequest.ClaimIds}. */
  record ClaimIds(String run, List<IdClaim> claims) implements Repeatable {}

  /** As {@code HostRequest.Discarded}. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  record Discarded(String run, byte[] lengths) implements Repeatable {}

  /** Stores a detection's encoded {@link Evidence}, unless it has some. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  record KeepEvidence(String run, long sequence, byte[] bytes) implements OfRetention {}

  /** The evidence of several of one run's detections, in one commit. */
  record KeepAllEvidence(String run, List<KeepEvidence> parts) implements OfRetention {}

  /**
   * Gives up, for good, the history before a base. Refused while a new watch may need it.
   *
   * @param lastWatchId later watches count as added after the trim. Null if none does
   */
  record Trim(String run, long base, @Nullable Long lastWatchId) implements OfRetention {
    public Trim(String run, long base) {
      this(run, base, null);
    }
  }

  /** As {@link PutMembers}, for one node. Logs that release 0.1.0 wrote hold it. */
  record PutMember(Member member) implements Command {}

  /** Adds nodes, all at once. One that was leaving stays. */
  record PutMembers(List<Member> members) implements Command {}

  /** Puts a member in a zone, or in none if that is empty. A leave goes on. */
  record SetZone(String name, String zone) implements Command {}

  /**
   * Only a present member is challenged. Only one that is challenged becomes absent, and only if
   * three others stay and are not. Any other step is ignored.
   */
  record SetPresence(String name, Presence presence) implements Command {}

  /**
   * Marks a member as leaving, so that its copies and its vote go to others. It begins a new epoch
   * even if the member was leaving already, so that no old word counts.
   */
  record BeginLeave(String name) implements Command {}

  /** A command that is harmless to repeat, so that its outcome need not be remembered. */
  sealed interface Repeatable extends Command {}

  /** Puts a member among the {@linkplain LedgerView#slow slow} ones, or takes it out. */
  record MarkSlow(String node, boolean slow) implements Command {}

  /**
   * Raises the lengths of histories to what a store has. Deleted runs are passed over.
   *
   * @param runs each with its {@link HistoryLength#pack packed} lengths
   * @param epoch if not null, the ledger now has all that the node had confirmed when it heard of
   *     this epoch
   */
  record RecordLengths(String node, Map<String, byte[]> runs, @Nullable Long epoch)
      implements Repeatable {
    /**
     * As few commands as will hold these lengths, to be committed in order. The last has the epoch.
     */
    public static List<Command> inParts(
        String node, Map<String, List<HistoryLength>> lengthsByRun, @Nullable Long epoch) {
      List<Command> commands = new ArrayList<>();
      Map<String, byte[]> runs = new LinkedHashMap<>();
      int count = 0;
      for (var run : lengthsByRun.entrySet()) {
        for (List<HistoryLength> part : HistoryLength.inParts(run.getValue())) {
          if (count + part.size() > HistoryLength.MAX_PER_MESSAGE
              || runs.size() == Message.MAX_RUNS) {
            commands.add(new RecordLengths(node, runs, null));
            runs = new LinkedHashMap<>();
            count = 0;
          }
          if (!part.isEmpty()) {
            runs.put(run.getKey(), HistoryLength.pack(part));
            count += part.size();
          }
        }
      }
      if (count > 0 || epoch != null) {
        commands.add(new RecordLengths(node, runs, epoch));
      }
      return commands;
    }
  }

  /** As {@code HostRequest.ReportLengths}. It is dropped unless the epoch is still the ledger's. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  record ReportLengths(
      String run, String host, long spool, long epoch, byte[] lengths, boolean complete)
      implements Repeatable {}

  /**
   * Gives up the confirmed bytes of lost histories that no store has any more. Each goes from its
   * {@link HistoryLength#confirmed} back to its {@link HistoryLength#readable}, unless it is not
   * lost or has another length by now.
   */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  record WriteOff(String run, byte[] lengths) implements Command {}

  /** Says how far a node is in a round. It is dropped if that round is over. */
  record Verified(String node, long round, Handover.Progress progress) implements Repeatable {}

  /** Keeps a member that is leaving. It changes nothing if the leave has ended meanwhile. */
  record CallOffLeave(String name) implements Command {}

  /** A node has commits that this ledger lacks. It changes nothing if the node is a member. */
  record NoteStray(String name) implements Command {}

  /** A user gives up the commits of one of the {@link LedgerView#strays}. */
  record ForgetStray(String name) implements Command {}

  /**
   * Removes a member. Refused unless it is still leaving, and {@link Handover#permitsRemoval}.
   *
   * @param ofVersion8 false in earlier logs, where even a named host with no shipper had to report,
   *     and no name was kept of a node that had left
   */
  record FinishLeave(String name, boolean ofVersion8) implements Command {
    public FinishLeave(String name) {
      this(name, true);
    }
  }

  /** Removes a member that is still leaving. Logs before version 7 hold it. */
  record EndLeave(String name) implements Command {}

  /** Removes a member at once. Logs that releases up to 0.3.0 wrote hold it. */
  record RemoveMember(String name) implements Command {}
}
