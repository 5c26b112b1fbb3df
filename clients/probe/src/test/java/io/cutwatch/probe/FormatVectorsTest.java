package io.cutwatch.probe;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.probe.internal.Hash;
import io.cutwatch.probe.scripted.ScriptedProbe;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

/** Plays the test vectors of docs/formats.md. */
class FormatVectorsTest {
  private static final HexFormat HEX = HexFormat.of();

  private final Map<String, ScriptedProbe> processes = new HashMap<>();
  private final Map<String, Channel> channels = new HashMap<>();
  private final Map<String, Hold> holds = new HashMap<>();

  @Test
  void everyLineGivesItsBytes() throws IOException {
    String page = Files.readString(Path.of("..", "..", "docs", "formats.md"));
    List<MatchResult> scripts =
        Pattern.compile("```vectors\n(.*?)```", Pattern.DOTALL).matcher(page).results().toList();

    assertThat(scripts).hasSize(6);
    for (MatchResult script : scripts) {
      for (String line : script.group(1).lines().toList()) {
        String[] sides = (line + "=").split("=", -1);
        assertThat(play(sides[0].split(" +"))).as(line).isEqualTo(sides[1].strip());
      }
    }
  }

  String play(String[] words) {
    if (words[0].equals("hash")) {
      return HEX.toHexDigits(Hash.of(Long.parseLong(words[1]), words.length > 2 ? words[2] : ""));
    }
    if (words[1].equals("open")) {
      StampKind kind = StampKind.parse(words[3]);
      long id = Long.parseLong(words[4], 16);
      ScriptedProbe opened =
          ScriptedProbe.openLive(words[2], words[0], "h", id, kind, Long.parseLong(words[5]));
      processes.put(words[0], opened);
      channels.put(words[0], opened.probe().channel());
      return HEX.formatHex(opened.bytes());
    }
    ScriptedProbe process = processes.get(words[0]);
    Channel channel = channels.get(words[0]);
    return switch (words[1]) {
      case "stamp" -> HEX.formatHex(process.probe().stamp());
      case "channel-stamp" -> HEX.formatHex(channel.stamp());
      case "text-stamp" -> process.probe().stampText();
      default -> {
        int before = (int) process.length();
        act(process, channel, words);
        yield HEX.formatHex(process.bytes(), before, (int) process.length());
      }
    };
  }

  private void act(ScriptedProbe process, Channel channel, String[] words) {
    Probe probe = process.probe();
    switch (words[1]) {
      case "wall" -> process.setWall(Long.parseLong(words[2]));
      case "set" -> set(probe, words);
      case "hold" -> {
        String[] parts = words[2].split("[\\[\\]]", -1);
        holds.put(words[3], probe.keyedFlag(parts[0]).hold(parts[1]));
      }
      case "release" -> holds.get(words[2]).close(words.length > 3 ? words[3] : null);
      case "mark" -> probe.flag(words[2]).mark();
      case "gauge" -> gauge(probe, words);
      case "accept" -> probe.accept(HEX.parseHex(words.length > 2 ? words[2] : ""));
      case "channel-accept" -> channel.accept(HEX.parseHex(words[2]));
      case "text-accept" -> probe.acceptText(words[2]);
      case "accept-lost" -> probe.acceptLost();
      case "space-out" -> process.beginGap();
      case "space-back" -> process.endGap();
      case "restart" -> process.restart();
      case "close" -> probe.close();
      default -> throw new AssertionError("unknown operation " + words[1]);
    }
  }

  private static void gauge(Probe probe, String[] words) {
    String[] nameAndKey = words[2].split("[\\[\\]]");
    String key = nameAndKey.length == 1 ? null : Key.of((Object[]) nameAndKey[1].split("\\|"));
    String note = words.length > 4 ? words[4] : null;
    if (words[3].equals("null") && key == null) {
      probe.gauge(nameAndKey[0]).clear();
    } else if (words[3].equals("null")) {
      probe.keyedGauge(nameAndKey[0]).clear(key);
    } else if (key == null) {
      probe.gauge(nameAndKey[0]).set(Long.parseLong(words[3]), note);
    } else {
      probe.keyedGauge(nameAndKey[0]).set(key, Long.parseLong(words[3]), note);
    }
  }

  private static void set(Probe probe, String[] words) {
    String[] nameAndKey = words[2].split("[\\[\\]]");
    boolean value = Boolean.parseBoolean(words[3]);
    String note = words.length > 4 ? words[4] : null;
    if (nameAndKey.length == 1) {
      probe.flag(nameAndKey[0]).set(value, note);
    } else {
      probe.keyedFlag(nameAndKey[0]).set(nameAndKey[1], value, note);
    }
  }
}
