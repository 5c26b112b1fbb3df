package io.cutwatch.benchmarks.forms;

import java.util.function.Consumer;

/** A watch, and a correct program for it. */
record Form(String name, String watch, Consumer<Service> program) {
  static Form named(String name) {
    return Forms.ALL.stream().filter(form -> form.name.equals(name)).findAny().orElseThrow();
  }

  Form plus(String clause) {
    return new Form(name, watch + clause, program);
  }

  Play start(Size size) {
    var service = new Service(size);
    program.accept(service);
    return new Play(service, watch);
  }
}
