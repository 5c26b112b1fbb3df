package io.cutwatch.server.raft;

import io.cutwatch.wire.Address;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;

/** One ledger in a process of its own, which ends with its parent. */
final class LedgerProcess {
  private LedgerProcess() {}

  public static void main(String[] args) throws IOException {
    RaftLedger.start(
        new RaftLedgerConfig(
            Address.parse(args[0]),
            Path.of(args[1]),
            Boolean.parseBoolean(args[2]),
            Address.parseList(args[3]),
            null));
    System.in.transferTo(OutputStream.nullOutputStream());
    Runtime.getRuntime().halt(0);
  }
}
