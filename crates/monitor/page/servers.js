// Racks and servers: a card each when there are few, and a square each when there are many.

import { bytes, count, fill, make, name, quiet, some, table, time } from "./show.js";

const MOST_CARDS = 24;
const MOST_LISTED = 8;
/** A shorter silence means only that there has just been an election. */
const MISSING_S = 3;
const TONES = ["bad", "warn", "away", "good"];

export function condition({ silent_s, mode, disks }) {
  if (mode === "maintenance") return ["away", "in maintenance"];
  if (silent_s != null && silent_s < MISSING_S) return ["away", "finding the leader"];
  if (silent_s != null) return ["bad", `down for ${time(Math.round(silent_s))}`];
  if (disks.includes("Failed")) return ["bad", "a disk has failed"];
  if (disks.includes("Full")) return ["warn", "a disk is full"];
  return mode === "draining" ? ["away", "draining"] : ["good", "up"];
}

const holdings = (server) => `${some(server.replicas, "replica")}, ${bytes(server.replica_bytes)}`;
const fullness = (server) => 1 - server.free_bytes / server.total_bytes;

function card(server) {
  const [tone, state] = condition(server);
  return make(
    `div.server.${tone}`,
    { "data-addr": server.addr },
    make("p", make("span", make("i"), name(server.addr)), make("span.state.quiet", state)),
    make("p.quiet", make("span", holdings(server)), server.silent_s == null && make("span", `${count(100 * fullness(server) || 0)}% full`)),
    server.version != null && make("p.quiet", `version ${server.version}`),
  );
}

function square(server) {
  const [tone, state] = condition(server);
  const version = server.version == null ? "" : `, version ${server.version}`;
  const title = `${server.addr}: ${state}${version}\n${holdings(server)}, ${some(server.leases, "lease")}`;
  return make(`div.server.${tone}`, { "data-addr": server.addr, title });
}

function rack([rackName, servers], show) {
  const up = servers.filter((server) => server.silent_s == null).length;
  const tally = make(up < servers.length ? "span.bad" : "span", up < servers.length ? `${servers.length - up} down` : `${up} up`);
  return make("div.rack", make("h3", name(rackName), tally), make("div.servers", servers.map(show)));
}

function attention(servers) {
  const rank = (server) => TONES.indexOf(condition(server)[0]);
  const ailing = servers.filter((server) => condition(server)[0] !== "good").sort((a, b) => rank(a) - rank(b));
  const line = (server) => {
    const [tone, state] = condition(server);
    return [[make(`i.${tone}`), name(server.addr)], name(server.rack), state, holdings(server)];
  };
  return [
    ailing.length > 0 && table(["Needs attention", "Rack", "Condition", "Holds"], ailing.slice(0, MOST_LISTED).map(line)),
    ailing.length > MOST_LISTED && quiet(`and ${count(ailing.length - MOST_LISTED)} more`),
  ];
}

export function showServers(all) {
  const sought = document.getElementById("search").value.trim();
  const { compare } = new Intl.Collator("en", { numeric: true });
  const servers = all.filter(({ addr, rack }) => addr.includes(sought) || rack.includes(sought));
  servers.sort((a, b) => compare(a.rack, b.rack) || compare(a.addr, b.addr));
  const racks = new Map();
  for (const server of servers) racks.get(server.rack)?.push(server) ?? racks.set(server.rack, [server]);

  const isDense = servers.length > MOST_CARDS;
  const shown = [...racks].map((entry) => rack(entry, isDense ? square : card));
  fill("racks", shown.length ? shown : quiet(sought ? "No server matches." : "None is listed.")).className = isDense ? "dense" : "";
  fill("attention", isDense && attention(servers));
}
