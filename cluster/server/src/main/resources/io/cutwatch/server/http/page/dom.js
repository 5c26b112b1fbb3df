// Builds elements. Text only ever becomes text nodes and attribute values, never markup.

function fill(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) {
    if (value !== undefined && value !== false) {
      element.setAttribute(name, value);
    }
  }
  element.append(...present(children));
  return element;
}

const present = (children) =>
  children.flat(Infinity).filter((child) => child !== undefined && child !== false && child !== "");

export const html = (tag, attributes = {}, ...children) => fill(document.createElement(tag), attributes, children);

export const svg = (tag, attributes = {}, ...children) =>
  fill(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);

export const table = ([headings, ...rows]) =>
  html(
    "div",
    { class: "scroll" },
    html(
      "table",
      {},
      html(
        "thead",
        {},
        html(
          "tr",
          {},
          headings.map((text) => html("th", {}, text)),
        ),
      ),
      html(
        "tbody",
        {},
        rows.map((row) => html("tr", {}, row.map(cell))),
      ),
    ),
  );

// Short text, such as a name or a time, is never broken across lines.
const cell = (content) => html("td", { class: content.length > 30 && "long" }, content);

export const badge = (kind, text) => html("span", { class: `badge ${kind}` }, text);

// Commands stand between backquotes. A user's name may have one too, which must stay.
export const advice = (text) =>
  text.split(/(?<=^|[ (])`([^`]+)`/).map((piece, i) => (i % 2 === 1 ? html("code", {}, piece) : piece));

let pointer;
for (const type of ["pointerdown", "pointermove"]) {
  document.addEventListener(type, (event) => {
    pointer = event.pointerType;
  });
}

// Whether the user is about to choose something in it, by pointer or by keyboard.
export function isHeld(id) {
  const element = document.getElementById(id);
  // A finger leaves the hover where it last tapped.
  const isPointedAt = pointer !== "touch" && element.matches(":hover");
  return isPointedAt || element.querySelector(":focus-visible") !== null;
}

const orders = new Map();

// While the list is held, its items keep their places, and new ones come last.
export function steady(id, items) {
  const before = new Map((isHeld(id) ? (orders.get(id) ?? []) : []).map((name, i) => [name, i]));
  const placeOf = (item) => before.get(item.name) ?? before.size;
  const ordered = items.toSorted((a, b) => placeOf(a) - placeOf(b));
  orders.set(
    id,
    ordered.map((item) => item.name),
  );
  return ordered;
}

// Changes only what differs, so that a refresh loses no focus, selection or half-made click.
export function update(id, ...children) {
  patchChildren(document.getElementById(id), html("div", {}, children));
}

function patchChildren(shown, wanted) {
  const children = [...wanted.childNodes];
  while (shown.childNodes.length > children.length) {
    shown.lastChild.remove();
  }
  children.forEach((child, i) => {
    if (i < shown.childNodes.length) {
      patch(shown.childNodes[i], child);
    } else {
      shown.append(child);
    }
  });
}

function patch(shown, wanted) {
  if (shown.isEqualNode(wanted)) {
    return;
  }
  if (shown.nodeName !== wanted.nodeName || !(shown instanceof HTMLElement)) {
    shown.replaceWith(wanted);
    return;
  }
  shown
    .getAttributeNames()
    .filter((name) => !wanted.hasAttribute(name))
    .forEach((name) => {
      shown.removeAttribute(name);
    });
  wanted.getAttributeNames().forEach((name) => {
    shown.setAttribute(name, wanted.getAttribute(name));
  });
  patchChildren(shown, wanted);
}
