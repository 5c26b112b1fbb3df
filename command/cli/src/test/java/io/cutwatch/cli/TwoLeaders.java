package io.cutwatch.cli;

import io.cutwatch.probe.Probe;
import java.util.List;

/** A program to watch: b takes over from a in good order, and then c leads without being told. */
final class TwoLeaders {
  private TwoLeaders() {}

  static List<String> command(String... arguments) {
    return Running.java(TwoLeaders.class, arguments);
  }

  public static void main(String[] arguments) throws InterruptedException {
    try (Probe a = Probe.open("a");
        Probe b = Probe.open("b");
        Probe c = Probe.open("c")) {
      a.flag("leader").set(true);
      a.flag("leader").set(false);
      b.accept(a.stamp());
      b.flag("leader").set(true, "term 2");
      c.flag("leader").set(true);
      System.out.println("the program's own output");
      if (arguments.length > 0) {
        Thread.sleep(120_000);
      }
    }
  }
}
