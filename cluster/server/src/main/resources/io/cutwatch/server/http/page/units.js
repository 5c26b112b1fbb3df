// Times, sizes and counts as people read them.

// A wall time within a year of 1970 comes from a trace that counts from its own start.
const RELATIVE_MICROS = 365 * 24 * 3600 * 1e6;

const rounded = (value) => String(Math.round(value * 10) / 10);

export const number = (value) => value.toLocaleString("en-US");

export const count = (value, noun, plural = `${noun}s`) => `${number(value)} ${value === 1 ? noun : plural}`;

export function time(micros) {
  if (Math.abs(micros) < RELATIVE_MICROS) {
    return `t=${micros / 1000} ms`;
  }
  const date = new Date(micros / 1000);
  return Number.isNaN(date.getTime()) ? `${micros} us` : date.toISOString().slice(-13);
}

export const date = (micros) => `${new Date(micros / 1000).toISOString().slice(0, 16).replace("T", " ")}Z`;

export function duration(micros) {
  const [limit, unit] = [
    [6e7, "min"],
    [1e6, "s"],
    [1e3, "ms"],
  ].find(([least]) => micros >= least) ?? [1, "us"];
  return `${rounded(micros / limit)} ${unit}`;
}

export function bytes(size) {
  const power = Math.min(4, Math.floor(Math.log2(Math.max(1, size)) / 10));
  return `${rounded(size / 1024 ** power)} ${["B", "KiB", "MiB", "GiB", "TiB"][power]}`;
}

// Pods' names differ at the end, so the middle goes. Names that would then look alike stay whole.
export function shortenNames(names, most) {
  const tail = Math.ceil(most * 0.6);
  const short = names.map((name) => {
    const letters = [...name];
    return letters.length > most
      ? `${letters.slice(0, most - tail - 1).join("")}…${letters.slice(-tail).join("")}`
      : name;
  });
  return short.map((name, i) => (short.indexOf(name) === short.lastIndexOf(name) ? name : names[i]));
}

export const shorten = (text, most) => ([...text].length > most ? `${[...text].slice(0, most - 1).join("")}…` : text);
