package io.cutwatch.store;

import io.cutwatch.model.HistoryIds;
import io.cutwatch.wire.ClusterView;
import io.cutwatch.wire.Placement;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** All the copies of a store, and the rule by which their bytes become confirmed. */
final class Catalog {
  private final String member;
  private final Disk disk;
  private final int blockBytes;
  private final GrowthListener listener;
  private final Map<String, StoredRun> runs = new ConcurrentHashMap<>();
  private final List<Copy> copies = new ArrayList<>();
  private final Set<String> deletedRuns = new HashSet<>();
  private final Map<String, List<String>> unclaimedFiles = new HashMap<>();
  private Placement placement = new Placement(List.of());

  /** Only keeps the compiler from removing the loads of {@link Copy#touch}. */
  long touched;

  Catalog(String member, Disk disk, int blockBytes, GrowthListener listener) {
    this.member = member;
    this.disk = disk;
    this.blockBytes = blockBytes;
    this.listener = listener;
  }

  /** Any thread may call this. */
  @Nullable StoredRun run(String name) {
    return runs.get(name);
  }

  List<Copy> copies() {
    return copies;
  }

  Placement placement() {
    return placement;
  }

  /** That of a deleted run is a dummy. */
  StoredRun findOrMakeRun(String name) {
    boolean deleted = deletedRuns.contains(name);
    StoredRun run = deleted ? new StoredRun(name) : runs.computeIfAbsent(name, StoredRun::new);
    run.deleted = deleted;
    return run;
  }

  /** Finds or makes a copy. That of a deleted run is a dummy, which takes no bytes. */
  Copy copy(String runName, long history) {
    StoredRun run = findOrMakeRun(runName);
    Copy copy = run.copies.get(history);
    if (copy == null) {
      String path = run.directory + "/" + HistoryIds.format(history);
      copy = new Copy(run, history, new HistoryFile(disk, path, history, blockBytes));
      copy.belongsHere = placement.belongsOn(member, history);
      run.copies.put(history, copy);
      copy.startWhereTrimmed();
      if (!run.deleted) {
        copies.add(copy);
      }
    }
    return copy;
  }

  /** Call at the start, for each run's directory. */
  void listFiles(String directory) throws IOException {
    unclaimedFiles.put(directory, disk.list(directory));
  }

  /** Gives each file of a run its copy. A crash can leave one that no manifest names. */
  void claimFiles(String runName) {
    List<String> names =
        unclaimedFiles.isEmpty() ? null : unclaimedFiles.remove(StoredRun.directoryOf(runName));
    for (String name : names == null ? List.<String>of() : names) {
      if (name.matches("[0-9a-f]{12}")) {
        copy(runName, HistoryIds.parse(name)).contents.file.present = true;
      }
    }
  }

  void setMembers(List<ClusterView.Member> members) {
    placement = new Placement(members);
    for (Copy copy : copies) {
      copy.belongsHere = placement.belongsOn(member, copy.history);
      update(copy, copy.held());
    }
  }

  /** Forgets a run, and returns false if it had already. */
  boolean delete(String runName) {
    if (!deletedRuns.add(runName)) {
      return false;
    }
    StoredRun run = runs.remove(runName);
    if (run != null) {
      run.deleted = true;
      copies.removeIf(copy -> copy.run.deleted);
      run.copies.values().forEach(copy -> copy.contents.discard());
    }
    return true;
  }

  /** Call when some store, this one or a peer, has come to hold so much of a history. */
  void update(Copy copy, long held) {
    // The last of three stores to sync confirms nothing new, so its news needs no count.
    if (held > copy.confirmed) {
      boolean alone = copy.belongsHere && placement.quorum() == 1;
      copy.confirmed = Math.max(copy.confirmed, alone ? copy.held() : copy.heldTwice());
    }
    publish(copy);
  }

  /** Call when a copy has new bytes or sightings. */
  void publish(Copy copy) {
    if (!copy.run.deleted) {
      copy.publish(listener);
    }
  }

  /** Call after a change to {@link Copy#held}, which others wait to hear of. */
  void updateHeld(Copy copy) {
    update(copy, copy.held());
    for (Announcer.Subscription listener : copy.listeners) {
      listener.markChanged();
    }
  }

  /** The bytes that are in memory, not yet in their files. */
  long unfiledBytes() {
    long bytes = 0;
    for (Copy copy : copies) {
      bytes += copy.contents.length() - copy.contents.filed().length();
    }
    return bytes;
  }
}
