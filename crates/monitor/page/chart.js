// Lines over time, with a mark at each failover.

import { fill, make } from "./show.js";

const [LEFT, RIGHT, TOP, BOTTOM] = [62, 6, 14, 20];

/** The least round number that is at least `value`. */
function ceiling(value) {
  const power = 10 ** Math.floor(Math.log10(value));
  return power * [1, 2, 3, 4, 6, 8, 10].find((step) => step * power >= value);
}

/** Splits points where a second is missing, so that a gap is drawn as one. */
function runs(points) {
  const found = [];
  points.forEach((point, nth) => (point[0] - points[nth - 1]?.[0] === 1 ? found.at(-1).push(point) : found.push([point])));
  return found;
}

/** Each of `series` is `{tone, points: [[second, value], …]}`. The first is shaded. */
export function chart(id, { series, marks, until, span, least, label }) {
  const { clientWidth: width, clientHeight: height } = document.getElementById(id);
  const top = ceiling(Math.max(least, ...series.flatMap(({ points }) => points.map(([, value]) => value))));
  const x = (second) => (LEFT + (width - LEFT - RIGHT) * (1 - (until - second) / span)).toFixed(1);
  const y = (value) => (TOP + (height - TOP - BOTTOM) * (1 - value / top)).toFixed(1);
  const text = (kind, at, anchor, words) => make(`svg:text.${kind}`, { ...at, "text-anchor": anchor }, words);

  const grid = [0, top / 2, top].flatMap((value) => [
    make("svg:path.grid", { d: `M${LEFT} ${y(value)}H${width - RIGHT}` }),
    text("", { x: LEFT - 8, y: y(value), dy: 4 }, "end", value ? label(value) : "0"),
  ]);
  const ages = [[span, "start"], [span / 2, "middle"], [0, "end"]].map(([age, anchor]) =>
    text("", { x: x(until - age), y: height - 3 }, anchor, age === 0 ? "now" : age % 60 ? `${age} s ago` : `${age / 60} min ago`),
  );
  const curves = series.flatMap(({ tone, points }, nth) =>
    runs(points).flatMap((run) => {
      const d = `M${run.map(([second, value]) => `${x(second)} ${y(value)}`).join("L")}h0`;
      const area = nth === 0 && make(`svg:path.area.${tone}`, { d: `${d}V${y(0)}H${x(run[0][0])}Z` });
      return [area, make(`svg:path.curve.${tone}`, { d })];
    }),
  );
  const shown = marks.filter((second) => second > until - span).map((second) => Math.min(second, until));
  const lines = shown.map((second) => make("svg:path.mark", { d: `M${x(second)} ${TOP}V${y(0)}` }));
  const caption = shown.length > 0 && text("bad", { x: x(shown[0]), y: 9 }, shown[0] > until - span / 10 ? "end" : "middle", "failover");
  fill(id, make("svg:svg", { role: "img", "aria-label": `${id} over time` }, grid, ages, curves, lines, caption));
}
