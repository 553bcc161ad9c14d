// Elements and numbers. Text only ever enters the page as text nodes, never as markup.

/** `make("p.quiet", {title: "…"}, child, …)`. Children that are null or false are left out. */
export function make(kind, ...children) {
  const [tag, ...classes] = kind.split(".");
  const element = tag.startsWith("svg:")
    ? document.createElementNS("http://www.w3.org/2000/svg", tag.slice(4))
    : document.createElement(tag);
  element.classList.add(...classes.filter(Boolean));
  if (children[0]?.constructor === Object) {
    for (const [name, value] of Object.entries(children.shift())) element.setAttribute(name, value);
  }
  element.append(...children.flat().filter(isShown));
  return element;
}

const isShown = (child) => child != null && child !== false;

/** Leaves the page alone if nothing has changed, so that selections and tooltips last. */
export function fill(id, ...children) {
  const [place, fresh] = [document.getElementById(id), make("div", ...children)];
  const isSame = (child, nth) => child.isEqualNode(place.childNodes[nth]);
  if (fresh.childNodes.length !== place.childNodes.length || ![...fresh.childNodes].every(isSame)) {
    place.replaceChildren(...fresh.childNodes);
  }
  return place;
}

/** A name that somebody else chose. Invisible characters are spelled out, and it can't reorder its neighbours. */
export function name(text) {
  return make("bdi", text.replace(/[\p{Cc}\p{Cf}\p{Zl}\p{Zp}]/gu, (it) => `\\u{${it.codePointAt(0).toString(16)}}`));
}

export function link(path, child, after) {
  return make("a", { href: `#${new URLSearchParams(after ? { path, after } : { path })}` }, child);
}

export function bar(fraction) {
  const filled = make("div");
  filled.style.width = `${Math.round(100 * Math.min(1, fraction || 0))}%`;
  return make("div.bar", filled);
}

export function table(headings, rows) {
  const line = (kind) => (cells) => make("tr", cells.map((cell) => make(kind, cell)));
  return make("table", line("th")(headings), rows.map(line("td")));
}

export const row = (left, right) => make("div.row", make("span", left), make("span", right));
export const quiet = (...children) => make("p.quiet", ...children);
export const count = (number) => Math.round(number).toLocaleString("en");
export const some = (number, thing) => `${count(number)} ${thing}${number === 1 ? "" : "s"}`;

const brief = (number) => Number(number.toPrecision(3)).toString();

export function bytes(number) {
  const power = Math.max(0, Math.min(5, Math.floor(Math.log10(number * 1.0005) / 3)));
  return `${brief(number / 1000 ** power)} ${["B", "kB", "MB", "GB", "TB", "PB"][power]}`;
}

export function time(seconds) {
  if (seconds < 1) return `${brief(seconds * 1000)} ms`;
  if (seconds < 100) return `${seconds < 10 ? Number(seconds.toFixed(1)) : Math.round(seconds)} s`;
  if (seconds < 6000) return `${Math.round(seconds / 60)} min`;
  return seconds < 172800 ? `${Math.round(seconds / 3600)} h` : `${Math.round(seconds / 86400)} days`;
}
