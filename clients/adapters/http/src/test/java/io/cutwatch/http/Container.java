package io.cutwatch.http;

import io.cutwatch.http.servlet.StampFilter;
import io.cutwatch.os.Directories;
import io.cutwatch.probe.Probe;
import jakarta.servlet.DispatcherType;
import jakarta.servlet.Filter;
import jakarta.servlet.ServletContainerInitializer;
import jakarta.servlet.ServletContext;
import jakarta.servlet.ServletException;
import jakarta.servlet.ServletRequestEvent;
import jakarta.servlet.ServletRequestListener;
import jakarta.servlet.http.HttpServlet;
import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpServletResponse;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.EnumSet;
import java.util.function.Supplier;
import java.util.logging.Level;
import java.util.logging.Logger;
import org.apache.catalina.core.StandardContext;
import org.apache.catalina.startup.Tomcat;
import org.eclipse.jetty.server.Handler;
import org.eclipse.jetty.server.Server;
import org.eclipse.jetty.server.handler.gzip.GzipHandler;
import org.jspecify.annotations.Nullable;

/** A real servlet container on loopback. With no probe it has no adapter. */
enum Container {
  JETTY {
    @Override
    Site start(@Nullable Probe probe, Servlet servlet, Filter... others) throws Exception {
      // By name, since each version of Jetty has its own package.
      String servlets =
          switch (Server.getVersion().substring(0, 4)) {
            case "11.0" -> "jetty.servlet";
            case "12.0" -> "jetty.ee9.servlet";
            default -> "jetty.ee11.servlet";
          };
      Class<?> type = Class.forName("org.eclipse." + servlets + ".ServletContextHandler");
      Object context = type.getConstructor().newInstance();
      ServletContainerInitializer initializer =
          (types, at) -> {
            register(at, probe, servlet, others);
            var files = at.addServlet("files", "org.eclipse." + servlets + ".DefaultServlet");
            files.setInitParameter(
                servlets.contains("ee11") ? "baseResource" : "resourceBase", FILES.toString());
            files.addMapping("/" + FILE);
          };
      type.getMethod("addServletContainerInitializer", ServletContainerInitializer.class)
          .invoke(context, initializer);
      Server server = new Server(Site.ANY_PORT);
      var gzip = new GzipHandler();
      gzip.setHandler((Handler) (context instanceof Supplier<?> ee9 ? ee9.get() : context));
      server.setHandler(gzip);
      server.start();
      return new Site(server.getURI(), server::stop);
    }
  },

  TOMCAT {
    private final Logger log = Logger.getLogger("org.apache");

    @Override
    Site start(@Nullable Probe probe, Servlet servlet, Filter... others) throws Exception {
      log.setLevel(Level.OFF);
      Path directory = Files.createTempDirectory("cutwatch-tomcat-");
      // Tomcat would keep the first directory as its home, and make it again at each start.
      System.setProperty("catalina.home", directory.toString());
      Tomcat tomcat = new Tomcat();
      tomcat.setBaseDir(directory.toString());
      tomcat.setPort(0);
      tomcat.getConnector().setProperty("address", "127.0.0.1");
      tomcat.getConnector().setProperty("compression", "on");
      StandardContext context = (StandardContext) tomcat.addContext("", FILES.toString());
      context.addMimeMapping("txt", "text/plain");
      context.setUnloadDelay(0);
      context.addServletContainerInitializer(
          (types, at) -> {
            register(at, probe, servlet, others);
            at.addServlet("files", "org.apache.catalina.servlets.DefaultServlet")
                .addMapping("/" + FILE);
          },
          null);
      tomcat.start();
      return new Site(
          URI.create("http://127.0.0.1:" + tomcat.getConnector().getLocalPort()),
          () -> {
            tomcat.stop();
            tomcat.destroy();
            Directories.deleteTree(directory);
          });
    }
  };

  /** The container's own servlet serves this file of that folder. */
  static final String FILE = "large.txt";

  static final Path FILES = Path.of("target").toAbsolutePath();

  /** A request's attribute, which a listener runs as the request is destroyed. */
  static final String AT_THE_END = "at-the-end";

  interface Servlet {
    void serve(HttpServletRequest request, HttpServletResponse response)
        throws IOException, ServletException;
  }

  abstract Site start(@Nullable Probe probe, Servlet servlet, Filter... others) throws Exception;

  /** A test in another JVM may be serving it meanwhile. */
  static void writeFile() throws IOException {
    Path draft = Files.write(Files.createTempFile(FILES, FILE, null), new byte[200_000]);
    Files.move(draft, FILES.resolve(FILE), StandardCopyOption.ATOMIC_MOVE);
  }

  /** As the manual says. */
  static void register(
      ServletContext context, @Nullable Probe probe, Servlet servlet, Filter... others) {
    context.addListener(
        new ServletRequestListener() {
          @Override
          public void requestDestroyed(ServletRequestEvent event) {
            if (event.getServletRequest().getAttribute(AT_THE_END) instanceof Runnable action) {
              action.run();
            }
          }
        });
    if (probe != null) {
      var filter = context.addFilter("cutwatch", new StampFilter(probe));
      filter.setAsyncSupported(true);
      filter.addMappingForUrlPatterns(EnumSet.allOf(DispatcherType.class), false, "/*");
    }
    for (int i = 0; i < others.length; i++) {
      context.addFilter("other" + i, others[i]).addMappingForUrlPatterns(null, true, "/*");
    }
    var registration =
        context.addServlet(
            "test",
            new HttpServlet() {
              @Override
              protected void service(HttpServletRequest request, HttpServletResponse response)
                  throws IOException, ServletException {
                servlet.serve(request, response);
              }
            });
    registration.setAsyncSupported(true);
    registration.addMapping("/*");
  }
}
