const { Clock, readMicros } = require("./libc");

/** Far more than fit in a microsecond. A clock that is coarse or frozen must hold up no call. */
const MAX_READINGS = 200;
const START_READINGS = 8;

let latestMicros = 0;
/** @type {unknown} */
let latestReader;

function wallMicros() {
  return readMicros(Clock.WALL);
}

/**
 * Equal times count as an overlap, and a program can act for two probes within a microsecond. So a
 * reading that follows another probe's waits for the next one.
 */
function clockForProbe() {
  return function read() {
    let now = wallMicros();
    for (let readings = 1; latestReader !== read && now === latestMicros && readings < MAX_READINGS; readings++) {
      now = wallMicros();
    }
    latestMicros = now;
    latestReader = read;
    return now;
  };
}

/** The wall clock less the monotonic one. The thread may be descheduled between the two, so the quickest reading counts. */
function bootMicros() {
  const readings = Array.from({ length: START_READINGS }, () => {
    const [before, wall, after] = [Clock.MONOTONIC, Clock.WALL, Clock.MONOTONIC].map(readMicros);
    return { taken: after - before, boot: wall - before };
  });
  return readings.reduce((best, each) => (each.taken < best.taken ? each : best)).boot;
}

module.exports = { bootMicros, clockForProbe, wallMicros };
