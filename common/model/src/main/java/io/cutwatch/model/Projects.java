package io.cutwatch.model;

import org.jspecify.annotations.Nullable;

/** The rules for projects, which keep the hosts and runs of teams apart. */
public final class Projects {
  /** Of the hosts and runs for which none was given. */
  public static final String NONE = "";

  public static final String VARIABLE = "CUTWATCH_PROJECT";

  private Projects() {}

  /** Returns the name, or {@link #NONE}, and refuses anything else. */
  public static String check(String name) {
    if (!name.matches("[a-z0-9._-]{0,63}")) {
      throw new BadInputException(
          "a project's name has up to 63 of a-z, 0-9, and . _ -, unlike \"" + name + '"');
    }
    return name;
  }

  /** What the cluster calls a project's host, so that teams may use the same names and machines. */
  public static String hostName(String project, String host) {
    return project.isEmpty() || host.startsWith(project + '/') ? host : project + '/' + host;
  }

  /**
   * Whether a request within one project lists what belongs to another. With none, it lists all.
   */
  public static boolean covers(String ofRequest, String owner) {
    return ofRequest.isEmpty() || ofRequest.equals(owner);
  }

  /** For a sentence. */
  public static String describe(String project) {
    return project.isEmpty() ? "no project" : "project " + project;
  }

  /** For JSON, which then has no such field. */
  public static @Nullable String nullIfNone(String project) {
    return project.isEmpty() ? null : project;
  }

  public static String noneIfNull(@Nullable String project) {
    return project == null ? NONE : project;
  }
}
