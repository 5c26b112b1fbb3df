package io.cutwatch.node.exports;

import io.cutwatch.checker.base.Base;
import io.cutwatch.ledger.LedgerView;
import io.cutwatch.ledger.Run;
import io.cutwatch.ledger.RunWatch;
import io.cutwatch.model.BadInputException;
import io.cutwatch.model.Gap;
import io.cutwatch.node.histories.Bases;
import io.cutwatch.node.peers.HistoryCensus;
import io.cutwatch.node.peers.Peer;
import io.cutwatch.node.peers.Peers;
import io.cutwatch.node.waiting.UnavailableException;
import io.cutwatch.watch.Names;
import java.io.BufferedOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.Map;
import java.util.Objects;
import java.util.zip.Deflater;
import java.util.zip.GZIPOutputStream;

/** Writes a finished run in the {@link ExportFormat}. */
public final class ExportWriter {
  private static final int BYTES_PER_READ = 1 << 20;

  private final LedgerView ledger;
  private final Peers peers;
  private final String run;
  private boolean mayBeUnconcluded;

  public ExportWriter(LedgerView ledger, Peers peers, String run) {
    this.ledger = ledger;
    this.peers = peers;
    this.run = run;
  }

  /** For a run that ends with its export, so that nobody can compare their numbers later. */
  public ExportWriter evenIfStillChecked() {
    mayBeUnconcluded = true;
    return this;
  }

  /** After a failure, what has been written lacks its end, so no reader takes it for whole. */
  public void writeTo(OutputStream target) throws IOException {
    Run before = ledger.run(run);
    if (!before.facts().finished()) {
      throw new BadInputException("run " + Names.excerpt(run) + " must be finished first");
    }
    requireStill(before);
    if (!mayBeUnconcluded) {
      before.watches().forEach(ExportWriter::requireChecked);
    }
    byte[] catalog = ledger.catalogOf(run);
    HistoryCensus histories = HistoryCensus.take(ledger, peers, run);
    histories.requireWhole();
    target.write(ExportFormat.firstLine());
    var packed = new QuickGzip(target);
    var out = new DataOutputStream(new BufferedOutputStream(packed, ExportFormat.BUFFER_BYTES));
    write(out, ExportFormat.CATALOG, catalog);
    writeRows(out);
    Base trimmed = Bases.oldest(ledger, run);
    requireStill(before);
    for (Peer.Held history : histories.stored()) {
      writeHistory(out, history, trimmed.cutoff(history.history()).offset());
    }
    if (!mayBeUnconcluded) {
      requireStill(before);
    }
    out.write(ExportFormat.END);
    out.flush();
    packed.finish();
  }

  /** Whoever opens the export would check the rest, and number its detections otherwise. */
  private void requireStill(Run before) {
    Run now = ledger.run(run);
    if (!(before.concluded() || mayBeUnconcluded)
        || now.detections() != before.detections()
        || !Objects.equals(now.retention(), before.retention())) {
      throw new UnavailableException("the run is still being checked");
    }
  }

  /** A watch that was given up is concluded too, but its detections are still to be found. */
  private static void requireChecked(RunWatch watch) {
    for (Gap gap : Objects.requireNonNull(watch.conclusion()).gaps()) {
      if (gap.leavesWatchUnchecked()) {
        throw new UnavailableException("watch " + watch.name() + " " + gap.reason());
      }
    }
  }

  private void writeRows(DataOutputStream out) throws IOException {
    for (var rows = ledger.rowsOf(run, null);
        !rows.isEmpty();
        rows = ledger.rowsOf(run, rows.get(rows.size() - 1).getKey())) {
      for (Map.Entry<byte[], byte[]> row : rows) {
        write(out, ExportFormat.ROW, row.getKey(), row.getValue());
      }
    }
  }

  private void writeHistory(DataOutputStream out, Peer.Held held, long start) throws IOException {
    out.write(ExportFormat.HISTORY);
    for (long number : new long[] {held.history(), start, held.length(), held.aliveMicros()}) {
      out.writeLong(number);
    }
    for (long at = start; at < held.length(); at += BYTES_PER_READ) {
      int length = (int) Math.min(BYTES_PER_READ, held.length() - at);
      write(out, ExportFormat.BYTES, peers.read(run, held.history(), at, length));
    }
  }

  private static void write(DataOutputStream out, int kind, byte[]... parts) throws IOException {
    out.write(kind);
    for (byte[] part : parts) {
      out.writeInt(part.length);
      out.write(part);
    }
  }

  /** Histories are packed already, so more effort would gain little. */
  private static final class QuickGzip extends GZIPOutputStream {
    QuickGzip(OutputStream target) throws IOException {
      super(target, ExportFormat.BUFFER_BYTES);
      def.setLevel(Deflater.BEST_SPEED);
    }
  }
}
