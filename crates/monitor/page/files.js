// The file browser. Its place is in the URL's fragment, so that links and the back button work.

import { bytes, count, fill, link, make, name, quiet, table } from "./show.js";

const join = (directory, child) => `${directory === "/" ? "" : directory}/${child}`;

function trail(path) {
  const names = path.split("/").filter(Boolean);
  const step = (child, nth) => [" / ", link(`/${names.slice(0, nth + 1).join("/")}`, name(child))];
  return [link("/", "root"), ...names.flatMap(step)];
}

function line(directory, { name: child, created_s, file, size }) {
  const created = new Date(1000 * created_s).toLocaleString("sv");
  const totals = size ? [bytes(size.payload_bytes), count(size.records)] : ["", ""];
  if (!file) return [link(join(directory, child), [name(child), "/"]), ...totals, "", created];
  const title = [name(child), file.width > 0 && make("span.tag", file.width > 1 ? `${file.width} wide` : "open")];
  return [title, bytes(file.payload_bytes), count(file.records), count(file.chunks), created];
}

export async function showFiles(ask) {
  const place = location.hash.slice(1);
  const query = new URLSearchParams(place);
  const path = query.get("path") ?? "/";
  query.set("path", path);
  const { entries, more, error } = await ask(`api/files?${query}`);
  if (place !== location.hash.slice(1)) return;
  fill("trail", trail(path));
  if (error || !entries.length) return fill("files", quiet(name(error ?? "Nothing here yet.")));
  const rows = entries.map((entry) => line(path, entry));
  fill("files", table(["Name", "Size", "Records", "Chunks", "Created"], rows), more && link(path, "Next page", entries.at(-1).name));
}
