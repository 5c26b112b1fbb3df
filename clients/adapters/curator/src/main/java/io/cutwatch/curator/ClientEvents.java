package io.cutwatch.curator;

import java.lang.reflect.Field;
import org.apache.curator.framework.CuratorFramework;
import org.apache.curator.framework.api.CuratorListener;
import org.apache.curator.framework.listen.Listenable;

/** Finds where a client announces that it is closing. */
final class ClientEvents {
  private ClientEvents() {}

  /** What {@code usingNamespace} returns has no events, and no way to the client behind it. */
  static Listenable<CuratorListener> of(CuratorFramework client) {
    try {
      return client.getCuratorListenable();
    } catch (UnsupportedOperationException facade) {
      for (Class<?> type = client.getClass(); type != null; type = type.getSuperclass()) {
        for (Field field : type.getDeclaredFields()) {
          if (field.getName().equals("client") && field.trySetAccessible()) {
            try {
              return of((CuratorFramework) field.get(client));
            } catch (IllegalAccessException e) {
              facade.addSuppressed(e);
            }
          }
        }
      }
      throw new IllegalStateException("cutwatch: this Curator client is not supported", facade);
    }
  }
}
