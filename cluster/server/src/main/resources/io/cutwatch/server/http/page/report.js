// Draws the diagrams of a report that stands alone in one file.

import { diagram } from "./diagram.js";

for (const place of document.querySelectorAll("[data-excerpt]")) {
  const bytes = Uint8Array.from(atob(place.dataset.excerpt), (letter) => letter.charCodeAt(0));
  place.replaceChildren(diagram(JSON.parse(new TextDecoder().decode(bytes)), place.clientWidth - 2));
}
