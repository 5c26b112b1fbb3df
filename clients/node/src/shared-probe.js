const { RecordingProbe, openProbe } = require("./probe");
const { settingsOf } = require("./settings");
const { warn } = require("./warn");

/** A program may load two copies of this package, and they must find the same probe. */
const SLOT = Symbol.for("cutwatch.sharedProbe");
const slots = /** @type {Record<symbol, SharedProbe | undefined>} */ (/** @type {unknown} */ (process));

/**
 * The one probe of a thread whose HTTP is stamped. A flag of any other probe would not be ordered
 * by those messages, and so could give false alarms.
 */
class SharedProbe {
  /** @type {RecordingProbe | undefined} */
  #probe;
  /** @type {string | undefined} */
  #name;
  /** @type {((probe: () => RecordingProbe) => void) | undefined} */
  #stampHttp;
  /** @type {(() => string) | undefined} */
  #context;

  static installed() {
    return slots[SLOT];
  }

  /** @param {(probe: () => RecordingProbe) => void} stampHttp called once there is a run */
  constructor(stampHttp) {
    this.#stampHttp = stampHttp;
    slots[SLOT] = this;
    this.#hookIfThereIs(settingsOf(undefined, {}));
  }

  /**
   * @param {string | undefined} name
   * @param {import("../index").Options} options
   */
  open(name, options) {
    const settings = settingsOf(name, options);
    if (this.#probe === undefined && settings === null) {
      return openProbe(null, undefined);
    }
    if (this.#probe === undefined) {
      this.#probe = openProbe(settings, () => this.#context?.() ?? "");
      this.#name = name ?? settings?.process;
      this.#hookIfThereIs(settings);
    } else if (name !== undefined && name !== this.#name) {
      throw new Error(
        `this program's HTTP is stamped by the probe ${this.#name}, so it cannot open ${name} too. ` +
          "Open one probe before the first request, or name it with CUTWATCH_PROCESS",
      );
    }
    this.#context = options.context ?? this.#context;
    return this.#probe;
  }

  /** @param {import("./settings").RunSettings | null} run */
  #hookIfThereIs(run) {
    if (run) {
      this.#stampHttp?.(() => this.#forMessage());
      this.#stampHttp = undefined;
    }
  }

  /** A program with no flags of its own never opens it, and must still pass on what it hears. */
  #forMessage() {
    try {
      return this.#probe ?? this.open(undefined, {});
    } catch (error) {
      warn(`cannot open a probe, so each stamp of this process is a doubt: ${error}`);
      this.#probe = new RecordingProbe(true, null, undefined);
      return this.#probe;
    }
  }
}

module.exports = { SharedProbe };
