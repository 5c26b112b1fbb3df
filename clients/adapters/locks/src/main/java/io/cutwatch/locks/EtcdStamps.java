package io.cutwatch.locks;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.etcd.jetcd.ByteSequence;
import io.etcd.jetcd.KV;
import io.etcd.jetcd.Txn;
import io.etcd.jetcd.op.Op;
import io.etcd.jetcd.options.DeleteOption;
import io.etcd.jetcd.options.GetOption;
import io.etcd.jetcd.options.PutOption;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** Keeps stamps in etcd, as the names of keys under {@code cutwatch/stamps/}. */
public final class EtcdStamps implements StampStore {
  /** The client has no deadline by default. */
  private static final long TIMEOUT_SECONDS = 30;

  /** By default, etcd refuses a transaction of over 128 operations. */
  private static final int MOST_REMOVED_AT_ONCE = 100;

  private static final GetOption ALL_NAMES =
      GetOption.builder().isPrefix(true).withKeysOnly(true).build();

  private final KV client;

  public EtcdStamps(KV client) {
    this.client = client;
  }

  @Override
  public List<String> exchange(String lock, String added, List<String> removed)
      throws ExecutionException, InterruptedException, TimeoutException {
    List<String> left = removed;
    while (left.size() > MOST_REMOVED_AT_ONCE) {
      transact(lock, added, left.subList(0, MOST_REMOVED_AT_ONCE));
      left = left.subList(MOST_REMOVED_AT_ONCE, left.size());
    }
    return transact(lock, added, left);
  }

  private List<String> transact(String lock, String added, List<String> removed)
      throws ExecutionException, InterruptedException, TimeoutException {
    String prefix = "cutwatch/stamps/" + lock + "/";
    Txn changes = client.txn();
    changes.Then(Op.put(bytes(prefix + added), ByteSequence.EMPTY, PutOption.DEFAULT));
    removed.forEach(entry -> changes.Then(Op.delete(bytes(prefix + entry), DeleteOption.DEFAULT)));
    changes.Then(Op.get(bytes(prefix), ALL_NAMES));
    return changes.commit().get(TIMEOUT_SECONDS, TimeUnit.SECONDS).getGetResponses().stream()
        .flatMap(read -> read.getKvs().stream())
        .map(stored -> stored.getKey().toString(US_ASCII).substring(prefix.length()))
        .toList();
  }

  private static ByteSequence bytes(String text) {
    return ByteSequence.from(text, US_ASCII);
  }
}
