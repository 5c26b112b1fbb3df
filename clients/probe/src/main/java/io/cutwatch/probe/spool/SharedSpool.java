package io.cutwatch.probe.spool;

import io.cutwatch.probe.internal.Proposal;
import io.cutwatch.probe.internal.SharedSink;
import java.lang.invoke.VarHandle;
import java.util.concurrent.atomic.AtomicReferenceArray;

/**
 * A spool file as racing threads see it. They fill the block that the {@link SpoolSink} last
 * started, and the file's header is their state.
 *
 * <p>A thread may wake long after another has committed its proposal. Its stores to the header then
 * fail, as they are compare-and-sets on numbers that only rise. Its copy of the record stores the
 * bytes that are there already, because its slot is pinned and gets no other block.
 */
final class SharedSpool implements SharedSink {
  private final SpoolSink file;
  private final AtomicReferenceArray<Proposal> proposals;

  /** The length up to which proposals may write. */
  private long end;

  /** An address less its offset in the history. */
  private long shift;

  SharedSpool(SpoolSink file, AtomicReferenceArray<Proposal> proposals) {
    this.file = file;
    this.proposals = proposals;
  }

  /** A bit for each slot that a thread may still write to. */
  int pinnedSlots() {
    int pinned = 0;
    for (int index = 0; index < proposals.length(); index++) {
      Proposal proposal = proposals.get(index);
      if (proposal != null && proposal.copiers.get() > 0) {
        pinned |= 1 << SpoolFile.slotAt(proposal.address);
      }
    }
    return pinned;
  }

  @Override
  public void share() {
    end = file.writableEnd();
    shift = file.tail().address() - file.tail().length();
  }

  @Override
  public void reclaim() {
    if (file.isClosed()) {
      return;
    }
    long commit = file.commitWord();
    file.tail().catchUp(file.time(commit), file.position(commit), file.wall(commit));
    file.tail().goOnFrom(commit);
  }

  @Override
  public long clock() {
    while (true) {
      long commit = file.commitWord();
      long time = file.time(commit);
      VarHandle.acquireFence(); // The taint is no older than the time.
      boolean tainted = file.isTainted(commit);
      VarHandle.acquireFence(); // Both are read before their check.
      if (file.commitWord() == commit) {
        return (time << 1) + (tainted ? 1 : 0);
      }
    }
  }

  @Override
  public void readInto(Proposal proposal) {
    long commit = file.commitWord();
    proposal.commit = commit;
    proposal.time = file.time(commit);
    proposal.position = file.position(commit);
    proposal.wall = file.wall(commit);
  }

  @Override
  public boolean place(Proposal proposal) {
    long length = proposal.commit >>> 1;
    proposal.address = (int) (length + shift);
    return length + proposal.length() <= end && !file.diskStalls();
  }

  @Override
  public void commit(Proposal proposal) {
    proposal.copiers.incrementAndGet();
    try {
      // Either this sees that the record is committed, or whoever starts a block sees the pin.
      if (file.latestCommitWord() != proposal.commit) {
        return;
      }
      file.put(proposal.address, proposal.bytes(), 0, proposal.length());
    } finally {
      proposal.copiers.decrementAndGet();
    }
    long next = (proposal.commit ^ 1) + 2L * proposal.length();
    file.commitRacing(proposal.commit, next, proposal.time, proposal.position, proposal.wall);
  }
}
