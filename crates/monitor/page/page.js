// Asks for the cluster's state every second or so, and shows it.

import { chart } from "./chart.js";
import { showFiles } from "./files.js";
import { condition, showServers } from "./servers.js";
import { bar, bytes, count, fill, link, make, name, quiet, row, some, table, time } from "./show.js";

const INTERVAL_MS = 1000;
const SPANS = [30, 60, 120, 240, 600];
const FAILOVERS_SHOWN = 8;
const CONSUMERS_SHOWN = 10;

/** By second. A new leader has no past to tell of, so the page keeps what it has seen. */
const samples = new Map();
/** The most chunks that repair has had to see to since it last had none. */
let backlog = 0;
let servers = [];

async function ask(url) {
  try {
    const response = await fetch(new URL(url, location.origin + location.pathname), { signal: AbortSignal.timeout(15000) });
    return response.headers.get("content-type") === "application/json" ? await response.json() : { error: await response.text() };
  } catch {
    return { error: "this coordinator doesn't answer; any other serves the same page" };
  }
}

function showHealth(tone, headline, details) {
  fill("health", make("h2", headline), details.map((detail) => make("p", name(detail)))).className = tone;
  document.title = `${headline} · Tallyfs`;
}

function judge({ status }) {
  const details = [...status.alarms, ...status.notices];
  if (status.degraded) return showHealth("warn", "Degraded", details);
  if (!status.healthy) return showHealth("bad", "Unhealthy", details);
  showHealth("good", "Healthy", ["every chunk has three copies, and appends can be placed", ...details]);
}

function showFigures({ status, traffic }) {
  const figure = (title, value, note, tone = "") => make(`div.figure.${tone}`, make("p", title), make("b", value), make("p", note));
  const latest = traffic.samples.slice(-3);
  const mean = (key) => latest.reduce((sum, sample) => sum + sample[key], 0) / (latest.length || 1);
  const timed = latest.findLast((sample) => sample.p99_s != null);
  const down = status.servers - status.servers_up;
  const used = status.total_bytes - status.free_bytes;
  fill(
    "figures",
    figure("Appends", `${bytes(mean("bytes"))}/s`, `${count(mean("records"))} records/s, ${some(status.open_files, "open file")}${status.wide_files ? `, ${count(status.wide_files)} wide` : ""}`),
    figure("Latency, 99th percentile", timed ? time(timed.p99_s) : "–", timed ? `median ${time(timed.p50_s)}` : "no appends lately"),
    figure("Servers up", `${count(status.servers_up)} of ${count(status.servers)}`, `in ${some(status.racks, "rack")}`, down ? "bad" : ""),
    figure("Stored", bytes(status.chunk_bytes), `${some(status.chunks, "chunk")}, ${some(status.files, "file")}`),
    figure("Free space", bytes(status.free_bytes), `${count((100 * used) / status.total_bytes || 0)}% of ${bytes(status.total_bytes)} is used`),
  );
}

function showCharts({ status, traffic, now_s }) {
  for (const sample of traffic.samples) samples.set(sample.at_s, sample);
  const until = traffic.samples.at(-1)?.at_s ?? now_s;
  for (const second of samples.keys()) if (Math.abs(until - second) > SPANS.at(-1)) samples.delete(second);
  const all = [...samples.values()].sort((a, b) => a.at_s - b.at_s);
  const span = SPANS.find((span) => until - span <= (all[0]?.at_s ?? until)) ?? SPANS.at(-1);
  const line = (tone, key) => ({ tone, points: all.filter((it) => it[key] != null).map((it) => [it.at_s, it[key]]) });
  const frame = { until, span, marks: status.failovers.map((failover) => failover.at_s) };
  chart("rate", { ...frame, series: [line("first", "bytes")], least: 1000, label: (value) => `${bytes(value)}/s` });
  chart("latency", { ...frame, series: [line("first", "p50_s"), line("second", "p99_s")], least: 0.002, label: time });
}

function showRepair(repair) {
  if (!repair) return fill("repair", quiet("Stopped, along with everything else."));
  const { replication, totals, copies_under_way, stuck } = repair;
  const left = replication.under_replicated + replication.to_drain + replication.to_spread;
  backlog = left && Math.max(backlog, left);
  const [tone, headline] =
    replication.unavailable > 0 ? ["bad", `${some(replication.unavailable, "chunk")} out of reach`]
    : left === 0 ? ["good", repair.rebalancing ? "Rebalancing" : "Nothing to repair"]
    : left === replication.in_grace ? ["warn", "Waiting for servers to return"]
    : ["warn", `Repairing: ${some(left, "chunk")} to go`];
  const fact = (title, number) => number > 0 && row(title, count(number));
  fill(
    "repair",
    make("p.headline", headline),
    bar(left ? 1 - left / backlog : 1),
    fact("Short of three copies", replication.under_replicated),
    fact("Down to one copy", replication.one_copy),
    fact("On draining servers", replication.to_drain),
    fact("Copies under way", copies_under_way),
    row("Copied by this leader", `${some(totals.copies, "chunk")}, ${bytes(totals.copied_bytes)}`),
    stuck.slice(0, 3).map(([reason, chunks]) => make("p.quiet.reason", name(reason), ` (${count(chunks)})`)),
  ).className = tone;
}

function showMembers(members, versions) {
  const states = { Waiting: "waiting for the others", DiskGone: "rejoining", Unreachable: "unreachable" };
  const line = ({ addr, role, condition }) => {
    const tone = condition === "Up" ? (role === "Leader" ? "first" : "good") : condition === "Unreachable" ? "bad" : "warn";
    const state = [states[condition] ?? role.toLowerCase(), versions[addr]].filter(Boolean).join(", ");
    return row([make(`i.${tone}`), name(addr)], make("span.quiet", state));
  };
  fill("members", members.map(line));
}

function showFailovers({ status, now_s }) {
  const line = ({ at_s, path, suspect, reason, sealed_after_s }) => [
    `${time(Math.max(1, now_s - at_s))} ago`,
    name(path),
    make("p.reason", reason),
    name(suspect ?? "–"),
    sealed_after_s == null ? "not yet" : time(sealed_after_s),
  ];
  const rows = status.failovers.slice(0, FAILOVERS_SHOWN).map(line);
  fill("failover-count", rows.length > 0 && `${count(status.failover_count)} in all`);
  fill("failovers", rows.length ? table(["When", "File", "Cause", "Server", "Sealed in"], rows) : quiet("None so far."));
}

function showBusiest(files, widest) {
  const line = ([path, rate]) => {
    const directory = path.slice(0, path.lastIndexOf("/")) || "/";
    const wide = widest.find((file) => file.path === path);
    const title = [link(directory, name(path)), wide && make("span.tag", `${wide.width} wide`)];
    return make("div", row(title, `${bytes(rate)}/s`), bar(rate / files[0][1]));
  };
  fill("busiest", files.length ? files.map(line) : quiet("No appends lately."));
}

function showConsumers(consumers) {
  const line = (it) => [
    make("span", name(it.name), it.shared && make("span.tag", "shared")),
    name(it.path),
    some(it.lag_records, "record"),
    it.lag_records ? time(it.lag_s) : "–",
    it.overtaken ? "overtaken" : it.retention_percent == null ? "–" : `${it.retention_percent}% used`,
  ];
  const rows = (consumers?.worst ?? []).slice(0, CONSUMERS_SHOWN).map(line);
  fill("consumer-count", consumers?.count > rows.length && `the furthest behind of ${count(consumers.count)}`);
  fill("consumers", rows.length ? table(["Name", "File", "Lag", "Age", "Retention"], rows) : quiet("None so far."));
}

function show(overview) {
  document.body.classList.toggle("stale", Boolean(overview.error));
  showMembers(overview.members ?? [], overview.versions ?? {});
  if (overview.error) return showHealth("bad", overview.members ? "No leader" : "Out of touch", [overview.error]);
  servers = overview.servers.map((server) => ({ ...server, version: overview.versions?.[server.addr] }));
  fill("cluster", overview.status.cluster);
  fill("updated", `Updated ${new Date().toLocaleTimeString("sv")}`);
  judge(overview);
  showFigures(overview);
  showCharts(overview);
  showServers(servers);
  showRepair(overview.repair);
  showFailovers(overview);
  showConsumers(overview.consumers);
  showBusiest(overview.traffic.busiest, overview.status.widest_files);
}

async function keep(work, intervalMs) {
  try {
    if (!document.hidden) await work();
  } finally {
    setTimeout(keep, intervalMs, work, intervalMs);
  }
}

document.getElementById("search").addEventListener("input", () => showServers(servers));
addEventListener("hashchange", async () => {
  await showFiles(ask);
  document.getElementById("browser").scrollIntoView({ block: "nearest" });
});
keep(async () => show(await ask("api/overview")), INTERVAL_MS);
keep(() => showFiles(ask), 3 * INTERVAL_MS);
