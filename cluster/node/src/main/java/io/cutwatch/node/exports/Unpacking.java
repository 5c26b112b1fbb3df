package io.cutwatch.node.exports;

import io.cutwatch.ledger.LocalLedger;

/** Fills an empty ledger and empty histories from an export. */
public record Unpacking(LocalLedger ledger, UnpackedHistories histories)
    implements ExportFile.Sink {
  public void from(ExportFile file) {
    ledger.restoreCatalog(file.readInto(this));
  }

  @Override
  public void row(byte[] key, byte[] value) {
    ledger.restoreRow(key, value);
  }

  @Override
  public void history(long id, long start, long length, long aliveMicros) {
    histories.begin(id, start, length, aliveMicros);
  }

  @Override
  public void bytes(byte[] bytes) {
    histories.append(bytes);
  }
}
