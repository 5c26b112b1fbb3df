package io.cutwatch.store;

import io.cutwatch.store.bytes.BlockPool;
import io.cutwatch.store.disk.Disk;
import io.cutwatch.store.disk.StoreLimits;
import io.cutwatch.store.mirror.Mirror;
import io.cutwatch.store.partitions.DirectoryCache;
import io.cutwatch.store.partitions.MirrorCache;
import io.cutwatch.store.partitions.Partition;
import io.cutwatch.store.partitions.RunStorage;
import io.cutwatch.store.partitions.SetAside;
import io.cutwatch.wire.Address;
import io.cutwatch.wire.ClusterView;
import io.cutwatch.wire.Page;
import io.cutwatch.wire.Placement;
import io.cutwatch.wire.StreamId;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** All the runs, partitions and streams of a store. For its thread, except where noted. */
public final class StoreCatalog {
  final BlockPool pool;
  final SetAside setAside;

  /** The bytes of the pages that are for this disk, and not confirmed. */
  long unconfirmedBytes;

  /** The confirmed bytes that are in memory, not yet in segments. It may be too high. */
  long unfiledBytes;

  private final String member;
  private final Disk disk;
  private final StoreLimits limits;
  private final DirectoryCache directories;
  private final Map<String, RunStorage> runs = new ConcurrentHashMap<>();
  private final List<Partition> partitions = new ArrayList<>();
  private final Map<StreamId, Stream> streams = new LinkedHashMap<>();
  private final Set<String> deletedRuns = new HashSet<>();
  private Set<Integer> ownGroups = Set.of();
  private Set<Integer> inheritedGroups = Set.of();
  private @Nullable Address address;
  private Placement placement = new Placement(List.of());

  StoreCatalog(String member, Disk disk, StoreLimits limits) {
    this.member = member;
    this.disk = disk;
    this.limits = limits;
    pool = new BlockPool(16 * limits.blockBytes(), limits.maxLogBytes());
    directories = new DirectoryCache(disk);
    setAside = new SetAside(disk);
  }

  /** Any thread may call this. */
  @Nullable RunStorage run(String name) {
    return runs.get(name);
  }

  boolean isDeleted(String run) {
    return deletedRuns.contains(run);
  }

  List<Partition> partitions() {
    return partitions;
  }

  Collection<Stream> streams() {
    return streams.values();
  }

  public Placement placement() {
    return placement;
  }

  /** Where this store listens, if it is a member. */
  @Nullable Address address() {
    return address;
  }

  Set<Integer> ownGroups() {
    return ownGroups;
  }

  Set<Integer> storedGroups() {
    return partitions.stream()
        .filter(each -> each.recent.bytes() > 0 || !each.segments.all().isEmpty())
        .map(each -> each.group)
        .collect(Collectors.toSet());
  }

  /** Those that belong here only while some node is absent. */
  Set<Integer> inheritedGroups() {
    return inheritedGroups;
  }

  /** The run must not be deleted. */
  RunStorage findOrMakeRun(String name) {
    return runs.computeIfAbsent(name, RunStorage::new);
  }

  /** Finds or makes a partition of a run that is not deleted. */
  Partition partition(String runName, int group) {
    RunStorage run = findOrMakeRun(runName);
    Partition partition = run.partitions.get(group);
    if (partition == null) {
      partition = new Partition(run, group, disk, limits, pool, directories, setAside);
      partition.belongsHere = placement.belongsOn(member, group);
      run.partitions.put(group, partition);
      partitions.add(partition);
    }
    return partition;
  }

  @Nullable Stream findStream(StreamId id) {
    return streams.get(id);
  }

  /** Finds or makes a stream of a run that is not deleted. */
  Stream stream(StreamId id) {
    Stream stream = streams.get(id);
    if (stream == null) {
      stream = new Stream(id, partition(id.run(), id.group()), this);
      streams.put(id, stream);
    }
    return stream;
  }

  void setMembers(List<ClusterView.Member> members) {
    placement = new Placement(members);
    address = placement.storeOf(member);
    ownGroups =
        IntStream.range(0, Placement.GROUPS)
            .filter(group -> placement.belongsOn(member, group))
            .boxed()
            .collect(Collectors.toUnmodifiableSet());
    var allPresent = new Placement(members.stream().map(ClusterView.Member::present).toList());
    inheritedGroups =
        ownGroups.stream()
            .filter(group -> !allPresent.belongsOn(member, group))
            .collect(Collectors.toUnmodifiableSet());
    partitions.forEach(
        partition -> partition.belongsHere = placement.belongsOn(member, partition.group));
  }

  /** Moves the starts of a run's histories to where its file of starts now has them. */
  void setStarts(RunStorage run, Map<Long, Long> starts) {
    Map<Long, Long> before = run.starts;
    run.starts = starts;
    run.filedStarts = starts;
    Mirror mirror = run.mirror;
    starts.forEach(
        (history, start) -> {
          if (!start.equals(before.get(history))) {
            Partition partition = partition(run.name, Placement.groupOf(history));
            partition.coverage.add(history, 0, start, 0);
            partition.trimmed = true;
            if (mirror != null) {
              mirror.raise(history, start, 0, List.of());
            }
          }
        });
  }

  /** Forgets a run, and returns false if it had already. */
  boolean delete(String runName) {
    if (!deletedRuns.add(runName)) {
      return false;
    }
    RunStorage run = runs.remove(runName);
    if (run != null) {
      run.deleted = true;
      run.mirror = null;
      run.cache = null;
      partitions.removeIf(partition -> partition.run.deleted);
      streams.values().removeIf(stream -> stream.partition.run.deleted);
      unconfirmedBytes = streams.values().stream().mapToLong(Stream::countedBytes).sum();
      recountUnfiled();
    }
    return true;
  }

  /** Frees the names of deleted runs, of which no file is left. */
  void freeNames(Collection<String> names) {
    deletedRuns.removeAll(names);
    directories.clear(); // A namesake's segments will have the same names.
  }

  List<String> runNames() {
    return List.copyOf(runs.keySet());
  }

  /** Makes a page readable, and then tells of it. Unless {@code kept}, it is only cached. */
  void pageConfirmed(Partition partition, Page page, boolean kept) {
    Mirror mirror = partition.run.mirror;
    MirrorCache cache = partition.run.cache;
    if (kept) {
      keep(partition, page);
    } else if (cache != null) {
      cache.add(page);
    }
    if (mirror != null) {
      mirror.pageConfirmed(page);
    }
  }

  /** The page must be confirmed, and in the log. */
  void keep(Partition partition, Page page) {
    partition.recent.add(page);
    unfiledBytes += page.length();
  }

  void recountUnfiled() {
    unfiledBytes = partitions.stream().mapToLong(partition -> partition.recent.bytes()).sum();
  }
}
