package io.cutwatch.load.rig;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.cutwatch.wire.Address;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * Measures a node on this machine from outside, with the kernel's counters as {@code ss} shows
 * them.
 *
 * <p>Every connection of the debugger is accepted by some node, so counting both directions at that
 * end counts each byte once. A connection that closes loses what it carried since the last reading.
 */
final class NodeMeter {
  private static final Pattern PID = Pattern.compile("pid=(\\d+)");
  private static final Pattern SOCKET = Pattern.compile(":(\\d+)\\s+\\S+:\\d+\\s.*?\\bsk:(\\w+)");
  private static final Pattern BYTES = Pattern.compile("\\bbytes_(?:sent|received):(\\d+)");

  private final Map<Integer, String> purposeByPort;
  private final String filter;
  private final ProcessMeter process = new ProcessMeter();
  private final Map<String, Long> wireBytes = new TreeMap<>();
  private Map<String, Long> bytesBySocket = Map.of();

  NodeMeter(Address node) {
    purposeByPort =
        Map.of(node.port(), "http", node.store().port(), "store", node.ledger().port(), "ledger");
    filter =
        purposeByPort.keySet().stream()
            .map(port -> "src " + new Address(node.host(), port))
            .collect(Collectors.joining(" or "));
  }

  long pid() throws IOException {
    read();
    return process.pid();
  }

  Usage.Part read() throws IOException {
    if (!process.following()) {
      Matcher pid = PID.matcher(sockets("--listening", "--processes"));
      if (pid.find()) {
        ProcessHandle.of(Long.parseLong(pid.group(1))).ifPresent(process::follow);
      }
    }
    Map<String, Long> now = new HashMap<>();
    for (String line : sockets("--info", "--extended").lines().toList()) {
      Matcher socket = SOCKET.matcher(line);
      long bytes = BYTES.matcher(line).results().mapToLong(n -> Long.parseLong(n.group(1))).sum();
      if (bytes > 0 && socket.find()) {
        now.put(socket.group(2), bytes);
        long fresh = bytes - bytesBySocket.getOrDefault(socket.group(2), 0L);
        wireBytes.merge(purposeByPort.get(Integer.valueOf(socket.group(1))), fresh, Long::sum);
      }
    }
    bytesBySocket = now;
    return process.read(new TreeMap<>(wireBytes));
  }

  private String sockets(String... options) throws IOException {
    List<String> command =
        new ArrayList<>(List.of("ss", "--tcp", "--numeric", "--no-header", "--oneline"));
    command.addAll(List.of(options));
    command.add(filter);
    Process ss;
    try {
      ss = new ProcessBuilder(command).redirectErrorStream(true).start();
    } catch (IOException e) {
      throw new IOException("measuring a node needs the program ss, from iproute2", e);
    }
    String output = new String(ss.getInputStream().readAllBytes(), UTF_8);
    if (ss.onExit().join().exitValue() != 0) {
      throw new IOException("ss failed: " + output);
    }
    return output;
  }
}
