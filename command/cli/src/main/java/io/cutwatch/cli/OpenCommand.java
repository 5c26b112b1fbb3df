package io.cutwatch.cli;

import io.cutwatch.cli.console.Terminal;
import io.cutwatch.cli.options.PortConverter;
import io.cutwatch.launch.ExitStatus;
import io.cutwatch.node.EmbeddedNode;
import io.cutwatch.node.exports.ExportFile;
import io.cutwatch.server.http.EmbeddedServer;
import io.cutwatch.server.rocksdb.DiskTable;
import io.cutwatch.watch.Names;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    description =
        "Serve an exported run on this machine, until it is stopped: its page, and all commands"
            + " that take --cluster. The file does not change.",
    footerHeading = "%nExample:%n",
    footer = {
      "  cutwatch open nightly.cutwatch --port 7500 &",
      "  cutwatch explain nightly --cluster 127.0.0.1:7500"
    })
final class OpenCommand implements Callable<Integer> {
  @Parameters(paramLabel = "FILE", description = "From `export`, or from `run --export`.")
  Path file;

  @Option(
      names = "--port",
      paramLabel = "PORT",
      converter = PortConverter.class,
      description = "Its port on loopback. Default: any that is free.")
  int port;

  @Override
  public Integer call() throws IOException, InterruptedException {
    var signalled = new CountDownLatch(1);
    Lifetime.onSignal(signalled::countDown);
    try (var scratch = new ScratchDirectory();
        EmbeddedNode node =
            EmbeddedNode.opened(
                scratch.resolve("node"), new ExportFile(file), DiskTable::spillingLedger);
        var server = new EmbeddedServer(node, port, /* readOnly= */ false)) {
      Terminal.tell(
          "run "
              + Names.excerpt(node.runs().get(0).name())
              + " is open; give commands --cluster "
              + server.address());
      Terminal.printLine("http://" + server.address() + "/");
      signalled.await();
    }
    return ExitStatus.OK;
  }
}
