package io.cutwatch.node.requests;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.cutwatch.api.RunFinish;
import io.cutwatch.ledger.Command;
import io.cutwatch.ledger.LedgerView;
import io.cutwatch.ledger.Refusals;
import io.cutwatch.ledger.Run;
import io.cutwatch.model.BadInputException;
import io.cutwatch.model.Projects;
import io.cutwatch.model.WatchSpec;
import io.cutwatch.node.requests.ExpansionLimit.Room;
import io.cutwatch.wire.Clock;
import io.cutwatch.wire.HostId;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** The requests that bring watches, armings or a roster, held to the limits on a node's heap. */
final class WatchRequests {
  private static final int MAX_TRIES = 10;

  /** Each that never lists its histories is a gap of every watch. */
  private static final int MAX_HOSTS = 10_000;

  private final LedgerView view;
  private final Supplier<LedgerView> caughtUp;
  private final ExpansionLimit expansion;
  private final CatalogLimit catalog;
  private final BiConsumer<UUID, Command> commit;

  WatchRequests(LedgerView view, Supplier<LedgerView> caughtUp, BiConsumer<UUID, Command> commit) {
    this(view, caughtUp, commit, Runtime.getRuntime().maxMemory());
  }

  WatchRequests(
      LedgerView view,
      Supplier<LedgerView> caughtUp,
      BiConsumer<UUID, Command> commit,
      long heapBytes) {
    this.view = view;
    this.caughtUp = caughtUp;
    this.commit = commit;
    expansion = new ExpansionLimit(caughtUp, heapBytes);
    catalog = new CatalogLimit(view, heapBytes);
  }

  void start(UUID request, Command.StartRun start) {
    checkHosts(start.run(), start.project(), start.hosts());
    commitChecked(
        request,
        () -> {
          UnaryOperator<Command> inCatalog = catalog.checkStart(start);
          Command vetted = Vetting.of(start);
          return inCatalog.apply(
              expansion.check(start.run(), start.roster(), start.watches()).takenBy(vetted));
        });
  }

  void finish(UUID request, String run, RunFinish finish) {
    checkHosts(run, Projects.NONE, finish.hosts());
    List<String> roster = Inputs.roster(finish.roster());
    commitChecked(
        request,
        () -> {
          UnaryOperator<Command> inCatalog = catalog.checkLateRoster(run, roster);
          var command =
              new Command.FinishRun(run, roster, finish.hosts(), Clock.SYSTEM.wallMicros());
          Command vetted = Vetting.of(command, roster == null ? view : caughtUp.get());
          return inCatalog.apply(expansion.check(run, roster, List.of()).takenBy(vetted));
        });
  }

  void add(UUID request, String run, List<WatchSpec> watches) {
    List<WatchSpec> added = Inputs.watches(watches);
    commitChecked(
        request,
        () -> {
          UnaryOperator<Command> inCatalog = catalog.checkAdding(run, added);
          Command vetted = Vetting.of(new Command.AddWatches(run, added), view);
          return inCatalog.apply(expansion.check(run, null, added).takenBy(vetted));
        });
  }

  Command rearming(String run, String watch, @Nullable Long sinceMicros) {
    UnaryOperator<Command> inCatalog = catalog.checkRearming(view.run(run).watch(watch).spec());
    Room room = expansion.checkRearming(run, watch);
    long arming = view.run(run).watch(watch).id();
    long detections = view.extent(run).count();
    long nowMicros = Clock.SYSTEM.wallMicros();
    return inCatalog.apply(
        room.takenBy(
            new Command.RearmWatch(
                run,
                watch,
                sinceMicros == null ? nowMicros : sinceMicros,
                nowMicros,
                detections,
                arming)));
  }

  /** A run can be given further hosts by each request, so those that it awaits count too. */
  private void checkHosts(String run, String projectIfNew, List<String> named) {
    String project = view.findRun(run).map(Run::project).orElse(projectIfNew);
    Set<String> all = new HashSet<>(HostId.names(view.awaitedHosts(run)));
    boolean grows =
        all.addAll(named.stream().map(host -> Projects.hostName(project, host)).toList());
    if (grows && all.size() > MAX_HOSTS) {
      throw new BadInputException("a run has at most " + MAX_HOSTS + " hosts, not " + all.size());
    }
  }

  /** Checks again if another request came between. A client's repeat comes to the same ids. */
  private void commitChecked(UUID request, Supplier<Command> checked) {
    UUID id = request;
    for (int tries = 1; ; tries++) {
      try {
        commit.accept(id, checked.get());
        return;
      } catch (BadInputException e) {
        if (!Refusals.OVERTAKEN.equals(e.getMessage()) || tries == MAX_TRIES) {
          throw e;
        }
      }
      id = UUID.nameUUIDFromBytes(id.toString().getBytes(UTF_8));
    }
  }
}
