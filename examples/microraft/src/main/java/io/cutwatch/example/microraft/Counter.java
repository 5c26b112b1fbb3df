package io.cutwatch.example.microraft;

import io.microraft.statemachine.StateMachine;
import java.util.List;
import java.util.function.Consumer;

/** The replicated state: the sum of the numbers that have been committed. */
final class Counter implements StateMachine {
  private long sum;

  @Override
  public Object runOperation(long commitIndex, Object operation) {
    sum += (Long) operation;
    return sum;
  }

  @Override
  public void takeSnapshot(long commitIndex, Consumer<Object> chunks) {
    chunks.accept(sum);
  }

  @Override
  public void installSnapshot(long commitIndex, List<Object> chunks) {
    sum = (Long) chunks.get(0);
  }

  @Override
  public Object getNewTermOperation() {
    return 0L;
  }
}
