package io.cutwatch.agent.tcp;

import static net.bytebuddy.matcher.ElementMatchers.isNative;
import static net.bytebuddy.matcher.ElementMatchers.named;
import static net.bytebuddy.matcher.ElementMatchers.namedOneOf;
import static net.bytebuddy.matcher.ElementMatchers.not;
import static net.bytebuddy.matcher.ElementMatchers.takesArguments;

import io.cutwatch.agent.hooks.SocketHook;
import io.cutwatch.agent.notices.Network;
import io.cutwatch.agent.rules.Rules;
import io.cutwatch.agent.tcp.SocketAdvice.Accept;
import io.cutwatch.agent.tcp.SocketAdvice.AfterConnect;
import io.cutwatch.agent.tcp.SocketAdvice.AfterNettyConnect;
import io.cutwatch.agent.tcp.SocketAdvice.AfterWrite;
import io.cutwatch.agent.tcp.SocketAdvice.Available;
import io.cutwatch.agent.tcp.SocketAdvice.Bind;
import io.cutwatch.agent.tcp.SocketAdvice.Close;
import io.cutwatch.agent.tcp.SocketAdvice.Connect;
import io.cutwatch.agent.tcp.SocketAdvice.Connected;
import io.cutwatch.agent.tcp.SocketAdvice.DatagramBind;
import io.cutwatch.agent.tcp.SocketAdvice.FinishConnect;
import io.cutwatch.agent.tcp.SocketAdvice.GatheringWrite;
import io.cutwatch.agent.tcp.SocketAdvice.NettyAccept;
import io.cutwatch.agent.tcp.SocketAdvice.NettyBuffersWrite;
import io.cutwatch.agent.tcp.SocketAdvice.NettyClose;
import io.cutwatch.agent.tcp.SocketAdvice.NettyConnect;
import io.cutwatch.agent.tcp.SocketAdvice.NettyFastOpen;
import io.cutwatch.agent.tcp.SocketAdvice.NettyGatheringWrite;
import io.cutwatch.agent.tcp.SocketAdvice.NettyListen;
import io.cutwatch.agent.tcp.SocketAdvice.NettySendFile;
import io.cutwatch.agent.tcp.SocketAdvice.NettyShutdown;
import io.cutwatch.agent.tcp.SocketAdvice.NettySplice;
import io.cutwatch.agent.tcp.SocketAdvice.NettyWrite;
import io.cutwatch.agent.tcp.SocketAdvice.Read;
import io.cutwatch.agent.tcp.SocketAdvice.SendFile;
import io.cutwatch.agent.tcp.SocketAdvice.Shutdown;
import io.cutwatch.agent.tcp.SocketAdvice.UrgentWrite;
import io.cutwatch.agent.tcp.SocketAdvice.Write;
import io.cutwatch.agent.weaving.Weaving;
import io.cutwatch.probe.Probe;
import java.io.FileDescriptor;
import java.lang.instrument.ClassFileTransformer;
import java.lang.instrument.Instrumentation;
import java.lang.invoke.MethodHandles;
import java.security.ProtectionDomain;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import net.bytebuddy.asm.Advice;
import net.bytebuddy.asm.Advice.OffsetMapping.Target.ForVariable;
import net.bytebuddy.asm.AsmVisitorWrapper;
import net.bytebuddy.description.method.MethodDescription;
import net.bytebuddy.description.method.ParameterDescription;
import net.bytebuddy.matcher.ElementMatcher;
import org.jspecify.annotations.Nullable;

/** Weaves the hooks in where sockets call the kernel, which is beneath TLS and every buffer. */
public final class SocketWeaver implements ClassFileTransformer {
  private static final String JDK = "sun.nio.ch.";
  private static final String ASYNCHRONOUS_SERVER = JDK + "UnixAsynchronousServerSocketChannelImpl";
  private static final String ASYNCHRONOUS_SOCKET = JDK + "UnixAsynchronousSocketChannelImpl";

  /** The second is its name in newer JDKs. */
  private static final ElementMatcher<MethodDescription> SEND_FILE =
      namedOneOf("transferToDirectlyInternal", "transferToFileDescriptor");

  // Libraries often have a copy of Netty in a package of their own.
  private static final String NETTY_DESCRIPTOR = ".channel.unix.FileDescriptor";
  private static final String NETTY_SOCKET = ".channel.unix.Socket";
  private static final String NETTY_EPOLL_CHANNEL = ".channel.epoll.AbstractEpollStreamChannel";
  private static final String NETTY_LINUX_SOCKET = ".channel.epoll.LinuxSocket";

  /** The ends of the names of sockets whose reads pass no hook. */
  private static final List<String> UNSEEN =
      List.of(
          ".channel.uring.AbstractIoUringStreamChannel",
          ".channel.uring.AbstractIOUringStreamChannel",
          "java.net.SocketInputStream");

  private final Sockets sockets;
  private final List<Patch> patches = patches();

  /** The advice for the entry and for the exit of some methods of a class. */
  private record Patch(
      String classEnding,
      ElementMatcher<MethodDescription> methods,
      Class<?> enter,
      Class<?> exit) {
    Patch(String classEnding, ElementMatcher<MethodDescription> methods, Class<?> advice) {
      this(classEnding, methods, advice, advice);
    }
  }

  private SocketWeaver(Sockets sockets) {
    this.sockets = sockets;
  }

  public static Network install(Instrumentation jvm, Rules rules, Probe probe) {
    for (String name : List.of("java.io", "java.net", "java.nio", "sun.nio.ch")) {
      Weaving.open(jvm, Object.class.getModule(), name);
    }
    var network = new Network(probe, rules.noticesPerSecond(), new Machine());
    var sockets = new Sockets(rules.ports(), network);
    SocketHook.instance = sockets;
    try {
      MethodHandles.lookup().ensureInitialized(Descriptors.class);
    } catch (IllegalAccessException | LinkageError e) {
      sockets.goBlind("this JDK's sockets are unknown: " + e.getCause());
      return network;
    }
    var weaver = new SocketWeaver(sockets);
    // A class that is loaded while a transformer runs is not shown to it, so load them all first.
    for (Patch patch : weaver.patches) {
      if (patch.classEnding.startsWith(JDK)) {
        try {
          Class.forName(patch.classEnding, false, null);
        } catch (ClassNotFoundException e) {
          sockets.goBlind(e);
        }
      }
    }
    jvm.addTransformer(weaver, true);
    Weaving.reweave(jvm, name -> !weaver.patchesOf(name).isEmpty());
    return network;
  }

  private static List<Patch> patches() {
    return List.of(
        new Patch(JDK + "SocketDispatcher", namedOneOf("read", "readv"), Read.class),
        new Patch(JDK + "SocketDispatcher", named("write"), Write.class, AfterWrite.class),
        new Patch(
            JDK + "SocketDispatcher", named("writev"), GatheringWrite.class, AfterWrite.class),
        new Patch(JDK + "FileChannelImpl", SEND_FILE, SendFile.class, AfterWrite.class),
        new Patch(JDK + "Net", taking("connect", 4), Connect.class, AfterConnect.class),
        new Patch(JDK + "Net", named("pollConnectNow"), FinishConnect.class),
        new Patch(JDK + "Net", taking("bind", 4), Bind.class),
        new Patch(JDK + "DatagramChannelImpl", named("bind"), DatagramBind.class),
        new Patch(JDK + "NioSocketImpl", named("accept"), Accept.class),
        new Patch(JDK + "NioSocketImpl", named("available"), Available.class),
        new Patch(JDK + "NioSocketImpl", named("sendUrgentData"), UrgentWrite.class),
        new Patch(JDK + "NioSocketImpl", named("shutdownOutput"), Shutdown.class),
        new Patch(JDK + "NioSocketImpl", named("close"), Close.class),
        new Patch(JDK + "ServerSocketChannelImpl", named("finishAccept"), Accept.class),
        new Patch(JDK + "SocketChannelImpl", named("available"), Available.class),
        new Patch(JDK + "SocketChannelImpl", named("sendOutOfBandData"), UrgentWrite.class),
        new Patch(JDK + "SocketChannelImpl", named("shutdownOutput"), Shutdown.class),
        new Patch(JDK + "SocketChannelImpl", named("implCloseSelectableChannel"), Close.class),
        new Patch(JDK + "AsynchronousSocketChannelImpl", named("shutdownOutput"), Shutdown.class),
        new Patch(ASYNCHRONOUS_SERVER, named("finishAccept"), Accept.class),
        new Patch(ASYNCHRONOUS_SOCKET, named("setConnected"), Connected.class),
        new Patch(ASYNCHRONOUS_SOCKET, named("implClose"), Close.class),
        new Patch(NETTY_DESCRIPTOR, namedOneOf("read", "readAddress"), Read.class),
        new Patch(
            NETTY_DESCRIPTOR,
            namedOneOf("write", "writeAddress"),
            NettyWrite.class,
            AfterWrite.class),
        new Patch(NETTY_DESCRIPTOR, named("writev"), NettyBuffersWrite.class, AfterWrite.class),
        new Patch(
            NETTY_DESCRIPTOR,
            named("writevAddresses"),
            NettyGatheringWrite.class,
            AfterWrite.class),
        new Patch(NETTY_DESCRIPTOR, named("close"), NettyClose.class),
        new Patch(NETTY_SOCKET, namedOneOf("recv", "recvAddress"), Read.class),
        new Patch(
            NETTY_SOCKET, namedOneOf("send", "sendAddress"), NettyWrite.class, AfterWrite.class),
        new Patch(
            NETTY_SOCKET,
            namedOneOf("sendTo", "sendToAddress", "sendToAddresses"),
            NettyFastOpen.class),
        new Patch(NETTY_SOCKET, named("connect"), NettyConnect.class, AfterNettyConnect.class),
        new Patch(NETTY_SOCKET, named("finishConnect"), FinishConnect.class),
        new Patch(NETTY_SOCKET, named("bind"), DatagramBind.class),
        new Patch(NETTY_SOCKET, named("listen"), NettyListen.class),
        new Patch(NETTY_SOCKET, named("accept"), NettyAccept.class),
        new Patch(NETTY_SOCKET, taking("shutdown", 2), NettyShutdown.class),
        new Patch(NETTY_EPOLL_CHANNEL, named("spliceTo"), NettySplice.class),
        new Patch(NETTY_LINUX_SOCKET, named("sendFile"), NettySendFile.class, AfterWrite.class));
  }

  private static ElementMatcher<MethodDescription> taking(String name, int arguments) {
    return takesArguments(arguments).and(named(name));
  }

  private List<Patch> patchesOf(String name) {
    return patches.stream().filter(patch -> name.endsWith(patch.classEnding)).toList();
  }

  @Override
  public byte @Nullable [] transform(
      @Nullable ClassLoader loader,
      @Nullable String path,
      @Nullable Class<?> redefined,
      @Nullable ProtectionDomain domain,
      byte[] bytes) {
    if (path == null || !(path.contains("/ch") || path.startsWith("java/net/"))) {
      return null;
    }
    String name = path.replace('/', '.');
    try {
      if (UNSEEN.stream().anyMatch(name::endsWith)) {
        sockets.goBlind("it uses " + name);
      }
      List<Patch> own = patchesOf(name);
      return own.isEmpty() ? null : weave(new Weaving(loader, name, bytes), name, own);
    } catch (RuntimeException | Error e) {
      sockets.goBlind(name + " cannot be changed: " + e);
      return null;
    }
  }

  private static byte[] weave(Weaving classes, String name, List<Patch> own) {
    List<AsmVisitorWrapper> changes = new ArrayList<>();
    for (Patch patch : own) {
      var methods = not(isNative()).<MethodDescription>and(patch.methods);
      var found = Objects.requireNonNull(classes.type(name)).getDeclaredMethods().filter(methods);
      if (found.isEmpty() && name.startsWith(JDK)) {
        throw new IllegalStateException("it has no method " + patch.methods);
      }
      Advice.WithCustomMapping advice =
          Advice.withCustomMapping().bind(SocketAdvice.Descriptor.class, descriptor());
      changes.add(
          (patch.enter == patch.exit ? advice.to(patch.enter) : advice.to(patch.enter, patch.exit))
              .on(methods));
    }
    return classes.weave(name, changes);
  }

  private static Advice.OffsetMapping descriptor() {
    return (type, method, assigner, arguments, sort) -> {
      for (ParameterDescription each : method.getParameters()) {
        if (each.getType().represents(FileDescriptor.class)) {
          return new ForVariable.ReadOnly(each.getType(), arguments.argument(each.getOffset()));
        }
      }
      return new ForVariable.ReadOnly(type, arguments.argument(0));
    };
  }
}
