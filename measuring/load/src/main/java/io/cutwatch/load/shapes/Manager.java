package io.cutwatch.load.shapes;

import io.cutwatch.load.tidewater.Counter;
import io.cutwatch.load.tidewater.Kind;
import io.cutwatch.load.tidewater.Message;
import io.cutwatch.load.tidewater.Program;
import io.cutwatch.load.tidewater.Shape;
import io.cutwatch.load.tidewater.Zipf;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * Grants its keys at a fixed rate, each to one holder at random or to many readers, and not again
 * until all have answered. A key is drawn by Zipf's law, or is the next free one if that is taken,
 * so hot keys change hands as fast as messages allow. Resting keys are taken in turn.
 */
final class Manager implements Program {
  /** Rank 0 is kept for {@link Permits}. */
  private static final int FIRST_RANK = 1;

  private static final int MAX_RESTING_KEYS = 1 << 23;

  private final LockService service;
  private final Cells cells;
  private final Parameters parameters;
  private final Mail mail;
  private final SplittableRandom random;
  private final int flag;
  private final Zipf zipf;
  private final int restingKeys;
  private final Pace pace;
  private final Planter planter;
  private final BitSet taken = new BitSet();
  private final BitSet everTaken = new BitSet();
  private final Map<Integer, Integer> unanswered = new HashMap<>();
  private int nextResting;
  private long nextBatchMicros;

  /** It makes these shares of the grants and of the plants. */
  Manager(LockService service, Mail mail, double share, double plantShare) {
    this.service = service;
    this.mail = mail;
    cells = service.cells;
    parameters = service.parameters;
    random = mail.random();
    Shape shape = service.workload.shape();
    flag =
        shape == Shape.CELLS
            ? cells.managerOrdinal(mail.self()) % LockWatches.flags(shape).size()
            : 0;
    zipf = new Zipf(parameters.keysPerManager);
    double perSecond = service.grantsPerSecond() * share;
    double resting =
        perSecond * parameters.restingPercent / 100 * service.workload.lagMillis() / 1000;
    restingKeys = (int) Math.min(MAX_RESTING_KEYS, resting + 1);
    pace = service.pace(perSecond, random);
    planter = new Planter(service.workload, mail, plantShare);
    nextBatchMicros = random.nextLong(parameters.batchMillis * 1000L + 1);
  }

  @Override
  public void receive(Message message) {
    int rank = message.subject();
    if (message.kind() == Kind.LOCKED && rank >= FIRST_RANK) {
      planter.locked(rank);
    } else if (message.kind() == Kind.UNLOCKED
        && rank >= FIRST_RANK
        && unanswered.computeIfPresent(rank, (key, left) -> left > 1 ? left - 1 : null) == null) {
      taken.clear(rank);
      planter.freed(rank);
    }
  }

  @Override
  public void tick(long nowMicros) {
    if (nowMicros < nextBatchMicros) {
      return;
    }
    nextBatchMicros = Math.max(nextBatchMicros + parameters.batchMillis * 1000L, nowMicros);
    mail.endpoint().tally().add(Counter.SHED, pace.shed(nowMicros));
    while (pace.isDue(nowMicros)) {
      boolean plantDue = planter.isDue(nowMicros);
      int rank = freeKey();
      while (plantDue && !LockWatches.isPlantable(rank)) {
        rank = taken.nextClearBit(rank + 1);
      }
      boolean planted = plantDue && plant(rank);
      int holders = planted ? 2 : grant(rank);
      taken.set(rank);
      unanswered.put(rank, holders);
      pace.did(holders);
      if (!everTaken.get(rank)) {
        everTaken.set(rank);
        mail.endpoint().tally().add(Counter.ACCOUNTS_LOCKED, 1);
      }
    }
  }

  private int freeKey() {
    int wanted =
        random.nextInt(100) < parameters.restingPercent
            ? parameters.keysPerManager + nextResting()
            : zipf.draw(random);
    return taken.nextClearBit(FIRST_RANK + wanted);
  }

  private int nextResting() {
    nextResting = (nextResting + 1) % restingKeys;
    return nextResting;
  }

  /** Returns how many it has granted the key to. */
  private int grant(int rank) {
    if (random.nextInt(100) < parameters.writerPercent) {
      mail.send(mail.anyHolder(), Kind.LOCK, rank, flag, 0);
      return 1;
    }
    int count = Math.min(cells.holdersPerCell, random.nextInt(2, parameters.maxReaders + 1));
    int[] readers = IntStream.generate(mail::anyHolder).distinct().limit(count).toArray();
    for (int reader : readers) {
      mail.send(reader, Kind.LOCK, rank, LockWatches.READING, 0);
    }
    return count;
  }

  /**
   * No two managers silence the same holder, or they could wait for each other for ever. Nobody is
   * silenced where holders are also managers, or where answers lag and it would last for seconds.
   */
  private boolean plant(int rank) {
    Shape shape = service.workload.shape();
    boolean silent =
        shape != Shape.QUORUMS
            && shape != Shape.BROKERED
            && !planter.isSilencing()
            && random.nextBoolean();
    int ownPair = cells.holder(cells.cell(mail.self()), 2 * cells.place(mail.self()));
    int first = silent ? ownPair : mail.anyHolder();
    int second = silent ? ownPair + 1 : mail.anyHolder();
    boolean reads = shape == Shape.FLEET || (shape == Shape.QUORUMS && random.nextBoolean());
    int secondFlag = reads ? LockWatches.READING : flag;
    List<Planter.Grant> grants =
        List.of(new Planter.Grant(first, flag), new Planter.Grant(second, secondFlag));
    return first != second && planter.plant(rank, grants, silent);
  }
}
