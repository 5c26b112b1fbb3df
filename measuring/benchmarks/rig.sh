# shellcheck shell=bash
# Sourced by the benchmark scripts, from the root of the checkout. It builds them.
mvn -B -q -pl measuring/benchmarks -am test-compile \
  org.apache.maven.plugins:maven-dependency-plugin:3.8.1:build-classpath \
  -DincludeScope=runtime -Dmdep.outputFile=target/benchmarks.classpath >&2
classpath="measuring/benchmarks/target/classes:$(cat measuring/benchmarks/target/benchmarks.classpath)"
export classpath

# Prints the JVM flags that the launcher gives a node, by having it start a java that only echoes.
node_flags() {
  local home
  home=$(mktemp -d)
  mkdir "$home/bin"
  ln -s "$(type -P echo)" "$home/bin/java"
  JAVA_HOME=$home command/cli/src/dist/bin/cutwatch node | tr ' ' '\n' | grep '^-X'
  rm -r "$home"
}

# replay RECORDING PACE THREADS MIB WATCH_PATTERN: in a JVM like a node's.
replay() {
  local flags
  mapfile -t flags < <(node_flags)
  java "${flags[@]}" -XX:-ExplicitGCInvokesConcurrent -cp "$classpath" io.cutwatch.benchmarks.checker.ReplayRun "$@"
}

# start_cluster NODES: in $work, which goes when the script ends.
start_cluster() {
  work=$(mktemp -d)
  shipper=
  trap '[[ -z $shipper ]] || kill $shipper; ./cutwatch cluster down --dir "$work/cluster" >&2; rm -rf "$work"' EXIT
  CUTWATCH_CLUSTER=$(./cutwatch cluster up --dir "$work/cluster" --nodes "$1")
  export CUTWATCH_CLUSTER
}

# start_run RUN NODES ROSTER WATCHES: on a new cluster, with a shipper.
start_run() {
  start_cluster "$2"
  export CUTWATCH_SPOOL=$work/spool CUTWATCH_RUN=$1
  ./cutwatch ship --host "$1" >&2 &
  shipper=$!
  echo "$4" >"$work/watches.yaml"
  ./cutwatch start "$1" --roster "$3" --hosts "$1" --watches "$work/watches.yaml" >&2
}

print_peak_memory() {
  for pid in "$work"/cluster/*.pid; do
    grep VmHWM "/proc/$(cat "$pid")/status"
  done
}

# The CPU time of all nodes so far, by the thread's name without its numbers. Ended threads are left out.
print_cpu() {
  for pid in "$work"/cluster/*.pid; do
    cat "/proc/$(cat "$pid")"/task/*/stat 2>/dev/null || true
  done | awk -F'[()]' -v hertz="$(getconf CLK_TCK)" '
    { gsub(/[-# ]*[0-9]+$/, "", $2); split($3, field, " "); seconds[$2] += (field[12] + field[13]) / hertz }
    END { for (name in seconds) if (seconds[name] >= 0.1) printf "%7.2f s of CPU: %s\n", seconds[name], name }' |
    sort -rn
}
