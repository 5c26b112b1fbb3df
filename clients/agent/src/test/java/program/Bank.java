package program;

import java.io.IOException;
import java.net.URI;
import java.net.URL;
import java.net.URLClassLoader;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicIntegerFieldUpdater;
import java.util.concurrent.atomic.AtomicLong;

/** Has each kind of place that a rule can name. */
public class Bank {
  enum Role {
    LEADER,
    FOLLOWER;

    @Override
    public String toString() {
      return "a role";
    }
  }

  record Transfer(String account, long amount, Transfer earlier) {}

  private static final AtomicIntegerFieldUpdater<Bank> TICKS =
      AtomicIntegerFieldUpdater.newUpdater(Bank.class, "ticks");

  static double rate;
  Role role = Role.FOLLOWER;
  long term = 1;
  private volatile int ticks;
  final AtomicLong visits = new AtomicLong();
  private final List<String> log = new ArrayList<>();

  static final class Branch extends Bank {}

  final class Teller {
    Teller(String name) {
      log.add(name);
    }
  }

  public static void main(String[] arguments) throws IOException {
    var bank = new Branch();
    Orders.serve(words -> Clerk.obey(bank, words));
  }

  String pay(Transfer transfer) {
    if (transfer.amount() < 0) {
      throw new IllegalArgumentException("negative");
    }
    log.add(transfer.account());
    return "paid-" + transfer.account();
  }

  void lock(int account) {}

  void lock(String account) {}

  void unlock(int account) {}

  void audit(int depth, String account) {
    if (depth > 1) {
      audit(depth - 1, account);
    }
  }

  long term() {
    return term;
  }

  /** Writes the bank's fields from outside it, and by the name of a subclass. */
  static final class Clerk {
    private Clerk() {}

    static void obey(Branch bank, String[] words) throws Exception {
      switch (words[0]) {
        case "pay" -> bank.pay(new Transfer(words[1], Long.parseLong(words[2]), null));
        case "lock" -> bank.lock(Integer.parseInt(words[1]));
        case "unlock" -> bank.unlock(Integer.parseInt(words[1]));
        case "audit" -> bank.audit(Integer.parseInt(words[1]), words[2]);
        case "become" -> bank.role = Role.valueOf(words[1]);
        case "term" -> bank.term = Long.parseLong(words[1]);
        case "ask" -> bank.term();
        case "rate" -> rate = Double.parseDouble(words[1]);
        case "tick" -> TICKS.incrementAndGet(bank);
        case "hire" -> bank.new Teller(words[1]);
        case "plugin" -> runPlugin(words[1]);
        default -> throw new IllegalArgumentException(words[0]);
      }
    }

    /** Its loader sees nothing of the class path. */
    private static void runPlugin(String url) throws Exception {
      try (var loader = new URLClassLoader(new URL[] {URI.create(url).toURL()}, null)) {
        loader.loadClass("plugin.Plugin").getMethod("start").invoke(null);
      }
    }
  }
}
