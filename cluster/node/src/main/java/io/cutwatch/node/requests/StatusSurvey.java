package io.cutwatch.node.requests;

import static java.util.Objects.requireNonNull;

import io.cutwatch.api.Status;
import io.cutwatch.checker.base.Needs;
import io.cutwatch.ledger.LedgerView;
import io.cutwatch.ledger.Run;
import io.cutwatch.ledger.RunWatch;
import io.cutwatch.model.HistoryIds;
import io.cutwatch.model.Holdup;
import io.cutwatch.model.Projects;
import io.cutwatch.model.Share;
import io.cutwatch.model.Spread;
import io.cutwatch.model.WatchProgress;
import io.cutwatch.node.checking.Candidates;
import io.cutwatch.node.checking.JobPlacement;
import io.cutwatch.node.checking.Plan;
import io.cutwatch.node.checking.Split;
import io.cutwatch.node.handover.RemainsSurvey;
import io.cutwatch.node.peers.Job;
import io.cutwatch.node.peers.NodeHealth;
import io.cutwatch.node.peers.Peer;
import io.cutwatch.node.peers.Peers;
import io.cutwatch.store.StoreStatus;
import io.cutwatch.wire.Address;
import io.cutwatch.wire.Clock;
import io.cutwatch.wire.Placement;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Gathers the cluster's status from its nodes. It needs no majority. */
final class StatusSurvey {
  private static final Comparator<Status.Job> JOB_ORDER =
      Comparator.comparing(Status.Job::run).thenComparing(Status.Job::part);

  private static final Comparator<NodeHealth.Pace> BEST_PACE =
      Comparator.comparingLong(NodeHealth.Pace::lagBytes)
          .thenComparing(pace -> pace.holdup() != null);

  private final LedgerView ledger;
  private final Peers peers;
  private final Predicate<String> showsProject;
  private final Map<Address, NodeHealth> health;
  private final Map<Address, Peer.Inventory> inventories;
  private final Map<String, Map<String, WatchProgress>> progressByRun = new HashMap<>();

  private final Map<String, Plan> plans = new HashMap<>();

  /** How many nodes have each hole, and no offer to fill it. */
  private final Map<StoreStatus.Lack, Long> holes;

  private StatusSurvey(LedgerView ledger, Peers peers, Predicate<String> showsProject) {
    this.showsProject = showsProject;
    this.ledger = ledger;
    this.peers = peers;
    health = peers.ask(peers.addresses(), Peer::health);
    inventories = peers.ask(health.keySet(), Peer::inventory);
    holes =
        inventories.values().stream()
            .flatMap(each -> each.unfillable().stream())
            .collect(Collectors.groupingBy(hole -> hole, Collectors.counting()));
  }

  static Status take(LedgerView ledger, Peers peers, Predicate<String> showsProject) {
    var survey = new StatusSurvey(ledger, peers, showsProject);
    return new Status(
        peers.addresses().stream().map(survey::node).toList(),
        new HostSurvey(survey.inventories.values())
            .status(ledger).stream()
                .filter(host -> showsProject.test(Projects.noneIfNull(host.project())))
                .toList(),
        ledger.runs().stream()
            .filter(run -> showsProject.test(run.project()))
            .filter(StatusSurvey::isActive)
            .map(survey::run)
            .toList(),
        new PlacementSurvey(ledger, survey.health, survey.inventories).status());
  }

  private Status.Node node(Address address) {
    NodeHealth node = health.get(address);
    if (node == null) {
      return new Status.Node(
          address.toString(),
          null,
          false,
          false,
          false,
          false,
          0,
          0,
          0,
          null,
          0,
          0,
          List.of(),
          Stream.concat(Stream.of("no answer"), leaving(address).stream()).toList());
    }
    List<String> problems = new ArrayList<>();
    if (!node.quorum().inTouch()) {
      problems.add("not in touch with a majority of the nodes");
    }
    if (!node.quorum().waitingFor().isEmpty()) {
      problems.add("its ledger waits for " + node.quorum().waitingFor());
    }
    if (node.store().problem() != null) {
      problems.add(node.store().problem());
    }
    List<NodeHealth.Checking> checkers =
        node.checkers().stream()
            .filter(
                each ->
                    showsProject.test(Projects.noneIfNull(ledger.projectOfRun(each.job().run()))))
            .toList();
    for (NodeHealth.Checking checker : checkers) {
      if (checker.problem() != null) {
        problems.add(checker.job().describe() + ": " + checker.problem());
      }
    }
    if (node.quorum().leader()) {
      problems.addAll(caughtBugs());
      ledger.strays().stream().map(StatusSurvey::describeStray).forEach(problems::add);
    }
    problems.addAll(leaving(address));
    Peer.Inventory inventory = inventories.get(address);
    problems.addAll(blindSpots(inventory));
    if (inventory != null) {
      holeInEveryCopy(inventory).ifPresent(problems::add);
    }
    return new Status.Node(
        address.toString(),
        inventory == null ? null : inventory.commit(),
        true,
        node.quorum().leader(),
        node.quorum().voter(),
        ledger.slow().contains(address.toString()),
        node.store().diskBytes(),
        inventory == null ? 0 : inventory.checkerDiskBytes(),
        node.diskFreeBytes(),
        inventory == null ? null : inventory.diskFullSeconds(),
        node.heapUsedBytes(),
        inventory == null ? node.store().missingCopies() : inventory.missingCopies(),
        checkers.stream().map(this::job).sorted(JOB_ORDER).toList(),
        problems);
  }

  private static String describeStray(String node) {
    return "its ledger lacks commits that %1$s had, which is not a member. Old disks may have gone on without it. To give them up, run `cutwatch cluster leave %1$s`"
        .formatted(node);
  }

  private List<String> caughtBugs() {
    return ledger.runs().stream()
        .filter(run -> showsProject.test(run.project()))
        .flatMap(run -> CaughtBugs.in(run, isActive(run) ? progressOf(run) : Map.of()).stream())
        .toList();
  }

  private static boolean isActive(Run run) {
    return !run.facts().finished() || JobPlacement.needsChecking(run);
  }

  private Map<String, WatchProgress> progressOf(Run run) {
    return progressByRun.computeIfAbsent(run.name(), name -> askForProgress(run));
  }

  /** An account takes a checker's own time, so one is asked for each share, if that will do. */
  private Map<String, WatchProgress> askForProgress(Run run) {
    List<Address> all = nodesDoing(job -> job.run().equals(run.name()));
    Plan plan = planOf(run);
    List<Optional<Address>> best =
        plan.split().jobs().stream().map(job -> bestChecker(plan, job)).toList();
    List<Address> few = best.stream().flatMap(Optional::stream).distinct().toList();
    if (few.size() == all.size() || best.contains(Optional.<Address>empty())) {
      return peers.progress(run, all);
    }
    Map<String, WatchProgress> progress = peers.progress(run, few);
    boolean whole =
        run.watches().stream()
            .allMatch(w -> progress.containsKey(w.name()) || !JobPlacement.needsChecking(w));
    return whole ? progress : peers.progress(run, all);
  }

  private Optional<Address> bestChecker(Plan plan, Job job) {
    Function<Address, NodeHealth.Checking> checking =
        node -> requireNonNull(requireNonNull(health.get(node)).checking(job));
    return nodesDoing(job::equals).stream()
        .filter(node -> checking.apply(node).problem() == null)
        .min(
            Comparator.comparing(checking.andThen(NodeHealth.Checking::pace), BEST_PACE)
                .thenComparing(plan.sparingTheFirst(job)));
  }

  private Plan planOf(Run run) {
    return plans.computeIfAbsent(
        run.name(), name -> new Plan(run, Candidates.of(ledger, peers.addresses())));
  }

  private List<String> leaving(Address node) {
    return ledger.leaving().contains(node.toString())
        ? List.of("it is leaving; keep its disk until `cutwatch cluster leave` has ended well")
        : List.of();
  }

  /** Why a node may miss more copies than it counts. A silent node has a problem of its own. */
  private List<String> blindSpots(Peer.@Nullable Inventory inventory) {
    if (inventory == null) {
      return List.of("it did not say in time whether it can count its missing copies");
    }
    List<String> blindSpots = new ArrayList<>();
    List<String> unheard =
        health.keySet().stream()
            .map(node -> node.store().toString())
            .filter(inventory.blindSpots().unheard()::contains)
            .toList();
    if (!unheard.isEmpty()) {
      blindSpots.add(
          "copies may be missing: it has not heard from the stores at "
              + String.join(", ", unheard));
    }
    inventory
        .blindSpots()
        .unreadable()
        .forEach(file -> blindSpots.add("its store cannot read " + file));
    return blindSpots;
  }

  /** A hole in only some copies is about to be filled, and abandoning its history is final. */
  private Optional<String> holeInEveryCopy(Peer.Inventory inventory) {
    int nodes = peers.addresses().size();
    boolean allHeard =
        inventories.size() == nodes
            && inventories.values().stream()
                .allMatch(each -> each.blindSpots().equals(StoreStatus.BlindSpots.NONE));
    return inventory.unfillable().stream()
        .filter(hole -> showsProject.test(Projects.noneIfNull(ledger.projectOfRun(hole.run()))))
        .filter(
            hole -> allHeard && holes.getOrDefault(hole, 0L) >= Math.min(nodes, Placement.COPIES))
        .findFirst()
        .map(
            hole ->
                ("no node has a part of history %s, as after a restore or lost disks. Unless its"
                        + " host has yet to ship it, checking waits there until"
                        + " `cutwatch abandon %s --history %1$s`")
                    .formatted(HistoryIds.format(hole.history()), hole.run()));
  }

  private Status.Job job(NodeHealth.Checking worker) {
    Job job = worker.job();
    Share share = ledger.findRun(job.run()).map(job::shareIn).orElse(job.origin());
    return new Status.Job(job.run(), share.toString(), worker.behind());
  }

  private Status.Run run(Run run) {
    Plan plan = planOf(run);
    Split split = plan.split();
    Map<String, WatchProgress> progress = progressOf(run);
    List<Peer.Held> histories = peers.histories(run.name(), health.keySet());
    return new Status.Run(
        run.name(),
        run.facts().finished(),
        run.spread().size(),
        run.spread().entries().stream().map(entry -> share(run, plan, entry)).toList(),
        run.watches().stream()
            .map(
                w -> watch(w, nodesDoing(split.jobsOf(w.name())::contains), progress.get(w.name())))
            .toList(),
        histories.stream().map(StatusSurvey::process).toList(),
        run.facts().offRoster(histories.stream().map(Peer.Held::process)),
        new Trimmings(ledger, run)
            .status(
                () -> holds(run),
                new RemainsSurvey(ledger, peers).among(health.keySet()),
                histories.stream().mapToLong(Peer.Held::length).sum(),
                secondsUntilADiskIsFull()),
        run.facts().clocks(),
        behind(split));
  }

  /** A share is as far as its best checker, and the run as far as its worst share. */
  private Status.@Nullable Behind behind(Split split) {
    return split.jobs().stream()
        .flatMap(job -> holdupOf(job).stream())
        .max(Comparator.comparingLong(Holdup::millis))
        .map(
            worst ->
                new Status.Behind(worst.cause(), worst.names(), worst.millis(), worst.describe()))
        .orElse(null);
  }

  private Optional<Holdup> holdupOf(Job job) {
    return health.values().stream()
        .filter(node -> node.checking(job) != null)
        .min(Comparator.comparing(node -> requireNonNull(node.checking(job)).pace(), BEST_PACE))
        .map(node -> node.holdup(job));
  }

  private Status.Share share(Run run, Plan plan, Spread.Entry entry) {
    Job job = Job.of(run.name(), entry);
    List<Address> doing = nodesDoing(job::equals);
    Optional<Address> keeper =
        plan.ranking(job).stream().filter(node -> keptAge(node, job).isPresent()).findFirst();
    return new Status.Share(
        entry.share().toString(),
        Objects.toString(entry.donor(), null),
        plan.racers(job).stream().map(Address::toString).toList(),
        plan.ranking(job).stream().filter(doing::contains).map(Address::toString).toList(),
        keeper.map(Address::toString).orElse(null),
        keeper.flatMap(node -> keptAge(node, job)).orElse(null));
  }

  private Optional<Long> keptAge(Address node, Job job) {
    return Stream.ofNullable(health.get(node))
        .flatMap(each -> each.kept().stream())
        .filter(kept -> kept.job().equals(job))
        .map(NodeHealth.Kept::ageMillis)
        .findFirst();
  }

  private @Nullable Long secondsUntilADiskIsFull() {
    return inventories.values().stream()
        .map(Peer.Inventory::diskFullSeconds)
        .filter(Objects::nonNull)
        .min(Long::compare)
        .orElse(null);
  }

  private List<Needs.Hold> holds(Run run) {
    return Stream.concat(
            peers.ask(health.keySet(), peer -> peer.upkeep(run.name()).holds()).values().stream()
                .flatMap(List::stream),
            CheckerHolds.of(run, health.values(), Clock.SYSTEM.wallMicros()).stream())
        .toList();
  }

  private List<Address> nodesDoing(Predicate<Job> wanted) {
    return health.entrySet().stream()
        .filter(
            node ->
                node.getValue().checkers().stream().map(NodeHealth.Checking::job).anyMatch(wanted))
        .map(Map.Entry::getKey)
        .toList();
  }

  private static Status.Watch watch(
      RunWatch watch, List<Address> checkers, @Nullable WatchProgress progress) {
    if (progress == null) {
      String waitingFor = JobPlacement.needsChecking(watch) ? "a checker" : "";
      return new Status.Watch(watch.name(), List.of(), 0, waitingFor, watch.detections());
    }
    return new Status.Watch(
        watch.name(),
        checkers.stream().map(Address::toString).toList(),
        progress.lagBytes(),
        progress.waitingFor(),
        watch.detections());
  }

  private static Status.Process process(Peer.Held held) {
    Long lagMillis =
        held.aliveMicros() == 0
            ? null
            : Math.max(0, System.currentTimeMillis() - held.aliveMicros() / 1_000);
    return new Status.Process(
        held.process(),
        HistoryIds.format(held.history()),
        Placement.groupOf(held.history()),
        held.length(),
        lagMillis);
  }
}
