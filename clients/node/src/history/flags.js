const { Gap, NONE } = require("./writer");

// A program may raise keys and never lower them, so only this much is remembered. Holds always are.
const MAX_TRUE_KEYS = 2 ** 15;
const MAX_GAUGE_KEYS = 50_000;
const MAX_KEY_TEXT = 2 ** 20;

/** The arguments of a flag's record. */
const Shape = { PLAIN: 1, KEYED: 2 };
/** A history has a gauge as a flag whose name ends in this. */
const GAUGE_SUFFIX = " (gauge)";

/**
 * @typedef {import("../format/text").StoredKey} StoredKey
 * @typedef {import("./recorder").Recorder} Recorder
 */

/** How many more keys may be remembered. */
class KeyAllowance {
  #text = MAX_KEY_TEXT;
  #keys;

  /** @param {number} keys */
  constructor(keys) {
    this.#keys = keys;
  }

  /** @param {StoredKey} key */
  hasRoomFor(key) {
    return key === null || (this.#keys > 0 && (typeof key === "number" || key.length <= this.#text));
  }

  /**
   * @param {StoredKey} key
   * @param {1 | -1} count
   */
  spend(key, count) {
    this.#keys -= count;
    this.#text -= typeof key === "string" ? count * key.length : 0;
  }
}

/** What keeps a flag true. Its holds are numbered from 0, and a plain raise is one of them. */
class Claims {
  /** @type {Set<number> | null} the open holds, once there has been a second */
  open = null;
  latest = 0;
  plainRaise = NONE;
  /** @type {true | number | bigint} a gauge's value, and else true */
  value = true;
}

/** All the flags of one name: that with no key, and one for each key. */
class NamedFlags {
  #table;
  #name;
  #allowance;
  #number = NONE;
  /** @type {Map<number, boolean>} each shape in which it was declared, and whether the history has that */
  #shapes = new Map();
  /** @type {Map<StoredKey, Claims>} */
  #trueKeys = new Map();
  #forgotKeys = false;

  /**
   * @param {FlagTable} table
   * @param {string} name
   * @param {KeyAllowance} allowance
   */
  constructor(table, name, allowance) {
    this.#table = table;
    this.#name = name;
    this.#allowance = allowance;
  }

  /** @param {number} shape */
  declare(shape) {
    this.#shapes.set(shape, this.#shapes.get(shape) ?? false);
    this.#table.recorder.write(() => this.writeDeclarations());
  }

  writeDeclarations() {
    for (const [shape, written] of this.#shapes) {
      const number = written ? NONE : this.#table.recorder.writer.flag(this.#name, shape);
      if (number !== NONE) {
        this.#shapes.set(shape, true);
        this.#number = this.#number === NONE ? number : this.#number;
      }
    }
  }

  /**
   * @param {StoredKey} key
   * @param {string} note
   */
  raise(key, note) {
    const claims = this.#trueKeys.get(key);
    if (claims === undefined) {
      this.#rise(key, true, note);
    } else if (claims.plainRaise === NONE) {
      claims.plainRaise = this.#addHold(key, claims, note);
    }
  }

  /**
   * Withdraws the plain raise, or clears a gauge.
   * @param {StoredKey} key
   * @param {string} note
   */
  lower(key, note) {
    const claims = this.#trueKeys.get(key);
    if (claims !== undefined && claims.plainRaise !== NONE) {
      const hold = claims.plainRaise;
      claims.plainRaise = NONE;
      this.release(key, hold, note);
    } else if (claims === undefined && key !== null && this.#forgotKeys) {
      this.#record(key, false, note);
    }
  }

  /**
   * @param {StoredKey} key
   * @param {number | bigint} value a number if that is exact
   * @param {string} note
   */
  setValue(key, value, note) {
    const claims = this.#trueKeys.get(key);
    if (claims === undefined) {
      this.#rise(key, value, note);
    } else if (claims.value !== value) {
      claims.value = value;
      this.#record(key, value, note);
    }
  }

  /**
   * @param {StoredKey} key
   * @param {string} note
   * @returns {number} the hold's number
   */
  hold(key, note) {
    const claims = this.#trueKeys.get(key);
    if (claims !== undefined) {
      return this.#addHold(key, claims, note);
    }
    if (this.#forgotKeys) {
      this.#table.ownUpToForgetting(); // A forgotten raise would hide the hold, and end with it.
    }
    this.#remember(key);
    this.#record(key, true, note);
    return 0;
  }

  /**
   * @param {StoredKey} key
   * @param {number} hold which must be open
   * @param {string} note
   */
  release(key, hold, note) {
    const open = this.#trueKeys.get(key)?.open;
    open?.delete(hold);
    if (open?.size) {
      this.#record(key, -hold, note);
    } else {
      this.#trueKeys.delete(key);
      this.#allowance.spend(key, -1);
      this.#record(key, false, note);
    }
  }

  /** Follows the SKIP at the end of a gap, after which every flag is taken as false. */
  stateAgain() {
    const { recorder } = this.#table;
    for (const [key, { value, open }] of this.#trueKeys) {
      // The raise begins hold 0, and a value of 0 ends it.
      const holds = open === null ? [] : [...[...open].filter((hold) => hold > 0), ...(open.has(0) ? [] : [0])];
      for (const change of [value, ...holds]) {
        recorder.writer.change(this.#number, key, change, "");
        recorder.commit(); // They may not all fit in the slots, and only what is committed can leave those.
      }
    }
  }

  /**
   * @param {StoredKey} key
   * @param {true | number | bigint} value
   * @param {string} note
   */
  #rise(key, value, note) {
    if (this.#allowance.hasRoomFor(key)) {
      const claims = this.#remember(key);
      claims.plainRaise = 0;
      claims.value = value;
    } else {
      this.#forgotKeys = true;
      this.#table.forgotKeys = true;
    }
    this.#record(key, value, note);
  }

  /** @param {StoredKey} key */
  #remember(key) {
    const claims = new Claims();
    this.#trueKeys.set(key, claims);
    this.#allowance.spend(key, 1);
    return claims;
  }

  /**
   * @param {StoredKey} key
   * @param {Claims} claims
   * @param {string} note
   */
  #addHold(key, claims, note) {
    claims.open ??= new Set([0]);
    claims.open.add(++claims.latest);
    this.#record(key, claims.latest, note);
    return claims.latest;
  }

  /**
   * @param {StoredKey} key
   * @param {boolean | number | bigint} change
   * @param {string} note
   */
  #record(key, change, note) {
    this.#table.recorder.change(this.#number, key, change, note);
  }
}

/** A process's flags and gauges. It remembers which are true, so that they can be stated again after a gap. */
class FlagTable {
  forgotKeys = false;
  /** Whether the history says that keys were forgotten, or will at the end of its present gap. */
  #ownedUp = false;
  /** @type {Map<string, NamedFlags>} */
  #byName = new Map();
  #ofFlags = new KeyAllowance(MAX_TRUE_KEYS);
  #ofGauges = new KeyAllowance(MAX_GAUGE_KEYS);

  /** @param {Recorder} recorder */
  constructor(recorder) {
    this.recorder = recorder;
  }

  /**
   * @param {string} storable
   * @param {number} shape
   * @param {boolean} isGauge
   */
  declare(storable, shape, isGauge) {
    const name = isGauge ? storable + GAUGE_SUFFIX : storable;
    const flags = this.#byName.get(name) ?? new NamedFlags(this, name, isGauge ? this.#ofGauges : this.#ofFlags);
    this.#byName.set(name, flags);
    flags.declare(shape);
    return flags;
  }

  all() {
    return this.#byName.values();
  }

  ownUpToForgetting() {
    if (!this.#ownedUp) {
      this.#ownedUp = true;
      this.recorder.write(() => this.recorder.writer.gap(Gap.UNRECORDED));
    }
  }
}

module.exports = { FlagTable, NamedFlags, Shape };
