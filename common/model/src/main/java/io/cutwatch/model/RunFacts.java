package io.cutwatch.model;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What the ledger knows of a run that a checker needs besides the histories.
 *
 * @param version rises with every change of these facts
 * @param roster null until it is given
 * @param unconfirmedHosts hosts of the run that have not listed their histories since the finish
 * @param listed the histories that hosts have listed: all at the finish, and before it some that
 *     have ended
 * @param losses what will never arrive
 * @param finishedMicros by a node's clock, if the run has finished and that is known
 */
public record RunFacts(
    long version,
    @Nullable List<String> roster,
    boolean finished,
    List<String> unconfirmedHosts,
    List<Listed> listed,
    List<Loss> losses,
    Clocks clocks,
    @Nullable Long finishedMicros) {
  public static final RunFacts NONE = new RunFacts(0, null, false, List.of(), List.of(), List.of());

  /** For a run whose clocks agree exactly. */
  public RunFacts(
      long version,
      @Nullable List<String> roster,
      boolean finished,
      List<String> unconfirmedHosts,
      List<Listed> listed,
      List<Loss> losses) {
    this(version, roster, finished, unconfirmedHosts, listed, losses, Clocks.EXACT);
  }

  /** For a run in which nothing happens after the finish. */
  public RunFacts(
      long version,
      @Nullable List<String> roster,
      boolean finished,
      List<String> unconfirmedHosts,
      List<Listed> listed,
      List<Loss> losses,
      Clocks clocks) {
    this(version, roster, finished, unconfirmedHosts, listed, losses, clocks, null);
  }

  /** Whether the run has finished, and each host has listed its histories or was given up. */
  public boolean hasEveryList() {
    return finished && unconfirmedHosts.isEmpty();
  }

  /** Those of these processes that the roster lacks, in order. None while it is not known. */
  public List<String> offRoster(Stream<String> processes) {
    if (roster == null) {
      return List.of();
    }
    Set<String> members = new HashSet<>(roster);
    return processes.filter(p -> !p.isEmpty() && !members.contains(p)).distinct().sorted().toList();
  }

  /**
   * A history as its host listed it. If the byte at {@code length} closes or seals it, it has
   * ended, though a restart can continue it until the host has confirmed the finish. Otherwise it
   * is unfinished, and the host lists it again once it ends.
   */
  public record Listed(long history, String process, long length, long aliveMicros) {}

  /**
   * The rest of a history is lost. With no history id, it stands for a process that never appeared
   * or, with {@link Gap#WHOLE_RUN} as the process, for a host that will never list its histories.
   *
   * @param deadByMicros by a checked clock, if its process is known to have died by then
   * @param lastAnswer what a host that was abandoned had said of its processes, if it was asked
   */
  public record Loss(
      @Nullable Long history,
      String process,
      String cause,
      @Nullable Long deadByMicros,
      @Nullable RollCall lastAnswer) {
    public Loss(@Nullable Long history, String process, String cause, @Nullable Long deadByMicros) {
      this(history, process, cause, deadByMicros, null);
    }

    public Loss(@Nullable Long history, String process, String cause) {
      this(history, process, cause, null);
    }

    public static Loss ofHost(String cause, @Nullable RollCall lastAnswer) {
      return new Loss(null, Gap.WHOLE_RUN, cause, null, lastAnswer);
    }

    public Loss deadBy(long wallMicros) {
      return new Loss(history, process, cause, wallMicros);
    }
  }
}
