package io.cutwatch.ledger;

import io.cutwatch.wire.HostId;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/** Applies the commands that concern a host, to the list of hosts and to the runs. */
final class HostChanges {
  private HostChanges() {}

  /** Returns the runs that it may have changed. */
  static List<String> apply(Command.OfHost command, Catalog catalog) {
    if (command instanceof Command.RegisterHost register) {
      Refusals.checkName("host", register.host());
      var host = new HostId(register.host(), register.spool());
      catalog.registry.add(host, register.project(), register.earlierSpools());
      return changeRuns(
          catalog,
          run ->
              run.project.equals(register.project())
                  && run.hostRegistered(host, register.earlierSpools()));
    } else if (command instanceof Command.RetireHost retire) {
      var host = new HostId(retire.host(), retire.spool());
      List<String> only = retire.runs();
      if (!retire.stays()) {
        catalog.registry.remove(host);
      }
      return changeRuns(
          catalog, run -> (only == null || only.contains(run.name)) && run.hostRetired(host));
    } else if (command instanceof Command.DoubtList doubt) {
      var host = new HostId(doubt.host(), doubt.spool());
      String only = doubt.run();
      return changeRuns(
          catalog,
          run ->
              (only == null || only.equals(run.name))
                  && run.doubtList(host, doubt.cause(), doubt.unlessListed()));
    } else if (command instanceof Command.AbandonHost abandon) {
      catalog.run(abandon.run()).abandonHost(abandon.host(), abandon.connected());
      if (!abandon.stays()) {
        catalog.registry.removeAway(abandon.host(), abandon.connected());
      }
      return List.of(abandon.run());
    }
    var forget = (Command.ForgetHost) command;
    catalog.registry.forget(forget.host(), forget.connected());
    return List.of();
  }

  private static List<String> changeRuns(Catalog catalog, Predicate<RunRecord> change) {
    List<String> changed = new ArrayList<>();
    for (RunRecord run : catalog.runs.values()) {
      if (change.test(run)) {
        changed.add(run.name);
      }
    }
    return changed;
  }
}
