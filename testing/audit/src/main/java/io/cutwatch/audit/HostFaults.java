package io.cutwatch.audit;

import static io.cutwatch.audit.Findings.Promise.NEVER_DROPPED;

import io.cutwatch.audit.Expectations.Gap;
import io.cutwatch.audit.Expectations.Stretch;
import io.cutwatch.os.Directories;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Scenarios in which the application's processes, shippers and hosts fail. */
final class HostFaults {
  private static final Set<String> VICTIMS = Set.of("app-e", "app-f");
  private static final Set<String> EVERYONE = Set.of();
  private static final long FOR_EVER = Long.MAX_VALUE;

  private final Stage stage;
  private final Expectations expected;
  private final Host host;

  HostFaults(Stage stage) {
    this.stage = stage;
    expected = stage.expected;
    host = stage.hosts.get(2);
  }

  /** None of this excuses a gap or a delay. */
  void killProcesses() throws Exception {
    stage.begin();
    Life sleeper = stage.life("app-a");
    sleeper.pause();
    restart("app-e", 0);
    restart("app-d", 2);
    Life leaver = stage.life("app-c");
    leaver.order("exit");
    leaver.process().waitFor();
    stage.start("app-c", leaver.host());
    stage.pass(2);
    sleeper.resume();
    restart("app-e", 0);
    stage.life("app-f").kill();
    stage.pass(2);
  }

  void restart(String identity, double downSeconds) throws Exception {
    Life life = stage.life(identity);
    stage.act("kill " + identity);
    life.kill();
    Time.pass(downSeconds);
    stage.start(identity, life.host());
    stage.pass(1);
  }

  /**
   * The host's processes run on and then pause. From then on their missing records can affect no
   * match among the others, so those must come on time with either kind of stamp.
   */
  void stopShipper(boolean killed) throws Exception {
    stage.begin();
    long from = stage.act("stop the shipper");
    if (killed) {
      host.shipper().kill();
    } else {
      Firewall.silence(host.shipper());
    }
    restart("app-e", 0);
    stage.pass(2);
    for (String victim : VICTIMS) {
      stage.life(victim).pause();
    }
    Time.pass(0.5);
    long silent = stage.act("its processes are silent");
    if (stage.stamps.equals("direct")) {
      expected.delayed.add(Stretch.of(from, silent, EVERYONE));
    }
    stage.pass(8);
    if (killed) {
      host.startShipper();
    } else {
      Firewall.heal(host.shipper());
    }
    Time.pass(8);
    expected.delayed.add(Stretch.of(from, stage.act("it is back"), VICTIMS));
    for (String victim : VICTIMS) {
      stage.life(victim).resume();
    }
    stage.pass(2);
  }

  /**
   * The standard load's shipper and subscriber are cut off. Its spools must hold all that comes.
   */
  void cutOffLoad() throws Exception {
    stage.begin();
    long from = stage.act("cut off the standard load");
    Firewall.silence(stage.load().command());
    stage.pass(15);
    Firewall.heal(stage.load().command());
    stage.load().excuse(Stretch.of(from, NodeFaults.caughtUpBy(from), EVERYONE));
  }

  /** One host's processes run on, but it ships nothing for 30 s. So does one of the load's. */
  void shipLate() throws Exception {
    stage.loadOptions.add("--shippers=3");
    stage.begin();
    List<ProcessHandle> shippers = new ArrayList<>(List.of(host.shipper().handle()));
    if (stage.shape.isAtFullRate()) {
      shippers.add(stage.load().anyShipper());
    }
    long from = stage.act("pause a shipper");
    for (ProcessHandle shipper : shippers) {
      Shell.signal(shipper, "STOP");
    }
    stage.pass(30);
    for (ProcessHandle shipper : shippers) {
      Shell.signal(shipper, "CONT");
    }
    Time.pass(5);
    expected.delayed.add(Stretch.of(from, stage.act("level"), EVERYONE));
    stage.pass(5);
  }

  void loseHost() throws Exception {
    stage.begin();
    abandon(cutPower());
  }

  /** The stamps' damage is in records that never leave the host, so only its taint shows. */
  void loseHostAfterDamage() throws Exception {
    stage.begin();
    DamagedStamps stamps = new DamagedStamps(stage);
    stamps.garble("app-a");
    long from = stage.act("kill the shipper");
    host.shipper().kill();
    stage.life("app-e").garble(DamagedStamps.BURST_MICROS);
    long lastWords = cutPower();
    expected.hidden.add(Stretch.of(from, Time.micros(), EVERYONE));
    stage.pass(2);
    stamps.garble("app-c");
    abandon(lastWords);
  }

  /** As {@link #exhaustSpoolLimit}, with damaged stamps before the gap, in it and after it. */
  void damageAroundGap() throws Exception {
    host.limitSpools("64K");
    stage.begin();
    DamagedStamps stamps = new DamagedStamps(stage);
    stamps.garble("app-f");
    long from = stage.act("kill the shipper");
    host.shipper().kill();
    stage.pass(15);
    stage.life("app-e").garble(DamagedStamps.BURST_MICROS);
    expected.doubters.add("app-e");
    stamps.garble("app-a");
    long inGap = Time.micros();
    // Whatever follows the damage in the gap may be hidden, whatever the kind of stamp.
    expected.hidden.add(Stretch.of(inGap - 3_000_000, inGap + 8_000_000, EVERYONE));
    resumeAfterGap(from, inGap);
    // Every stamp is tainted, so only the end of the gap shows where it held no damage.
    expected.delayed.add(Stretch.of(from, Time.micros() - 4_000_000, EVERYONE));
    stamps.garble("app-e");
    stage.pass(2);
  }

  private void abandon(long lastWords) throws Exception {
    Directories.deleteTree(host.shipper().directory());
    stage.pass(5);
    expected.delayed.add(Stretch.of(Time.micros(), FOR_EVER, EVERYONE));
    stage.finish();
    stage.pass(4);
    stage.cluster.change("abandon", Map.of("kind", "host", "name", host.shipper().name()));
    expected.gaps.add(new Gap("*", host.shipper().name(), true, 0));
    for (String victim : VICTIMS) {
      stage.cluster.change("abandon", Map.of("kind", "process", "name", victim));
      expected.gaps.add(new Gap(victim, "abandoned", true, lastWords));
    }
  }

  void reboot() throws Exception {
    cutPowerAndBoot();
    for (String victim : VICTIMS) {
      stage.start(victim + "~2", host);
      if (stage.stamps.equals("direct")) {
        // Until it hears from a peer, its Lamport times are below those of the lost records.
        long now = Time.micros();
        expected.hidden.add(Stretch.of(now, now + 500_000, Set.of(victim + "~2")));
      }
    }
    stage.pass(4);
  }

  /** As {@link #reboot}, but a new process's first matches are due too, and one is planted. */
  void rebootAndMatchAtOnce() throws Exception {
    stage.watches.add(Watches.pair("two-owners", Watches.OWNS));
    if (stage.stamps.equals("direct")) {
      expected.knownIssue =
          new KnownIssue(
              "lost records are taken to follow a new process's first Lamport times",
              Set.of(NEVER_DROPPED));
    }
    cutPowerAndBoot();
    Life unheard = stage.start("app-e~2", host, List.of(), 0);
    unheard.own("first", true);
    unheard.own("first", false);
    stage.life("app-a").own("first", true);
    stage.start("app-f~2", host);
    stage.pass(4);
  }

  private void cutPowerAndBoot() throws Exception {
    stage.begin();
    long lastWords = cutPower();
    VICTIMS.forEach(
        victim -> expected.gaps.add(new Gap(victim, "host restarted", true, lastWords)));
    stage.pass(2);
    host.reboot();
    host.startShipper();
    Time.pass(5);
  }

  void exhaustSpoolLimit() throws Exception {
    host.limitSpools("64K");
    stage.begin();
    long from = stage.act("kill the shipper");
    host.shipper().kill();
    stage.pass(15);
    resumeAfterGap(from, Time.micros());
  }

  void fillSpoolDisk() throws Exception {
    Disks.mountSmall(stage, host.shipper());
    stage.begin();
    long from = stage.act("kill the shipper, and fill its disk");
    host.shipper().kill();
    Path filler = Disks.fill(host.shipper());
    stage.pass(45);
    long inGap = Time.micros();
    Files.delete(filler);
    resumeAfterGap(from, inGap);
  }

  void neverAppear() throws Exception {
    stage.roster.add("ghost");
    expected.gaps.add(new Gap("ghost", "not appeared", false, 0));
    stage.begin();
    stage.pass(3);
  }

  /** The second move is to a host that is heard from only after the finish. */
  void restartElsewhere() throws Exception {
    stage.begin();
    stage.life("app-e").kill();
    stage.start("app-e~2", stage.hosts.get(0));
    stage.pass(3);
    expected.delayed.add(Stretch.of(stage.act("kill the shipper"), FOR_EVER, EVERYONE));
    host.shipper().kill();
    stage.life("app-c").kill();
    stage.start("app-c~2", host);
    stage.pass(3);
    stage.finish();
    stage.pass(5);
    expected.wholeFromMicros = stage.act("the shipper returns");
    host.startShipper();
  }

  void shareNames() throws Exception {
    stage.begin();
    stage.start("app-a~2", stage.hosts.get(0));
    stage.start("app-c~2", host);
    stage.pass(5);
  }

  /** The host's last second of history never leaves it. Returns a moment of that second. */
  private long cutPower() throws Exception {
    long from = stage.act("cut the power");
    host.shipper().kill();
    Time.pass(1);
    long lastWords = Time.micros();
    for (String victim : VICTIMS) {
      stage.life(victim).kill();
    }
    Time.pass(0.5);
    expected.hidden.add(Stretch.of(from, FOR_EVER, VICTIMS));
    hideFromOthers(from);
    return lastWords;
  }

  private void resumeAfterGap(long from, long inGap) throws Exception {
    host.startShipper();
    Time.pass(8);
    expected.hidden.add(Stretch.of(from, stage.act("the gap is over"), VICTIMS));
    hideFromOthers(from);
    VICTIMS.forEach(victim -> expected.gaps.add(new Gap(victim, "space ran out", true, inGap)));
    stage.pass(4);
  }

  /** With direct stamps, lost receives may have ordered other processes' intervals until now. */
  private void hideFromOthers(long from) {
    if (stage.stamps.equals("direct")) {
      expected.hidden.add(Stretch.of(from, Time.micros(), EVERYONE));
    }
  }
}
