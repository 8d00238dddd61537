// Every string from the cluster is hostile, so it reaches the page only as a text node.
"use strict";

const PHASES = ["replay", "resolve", "reconnect", "rejoin", "clientreplay"];
const CAUSES = {
  vacant: "had no holder", exited: "holder exited", silent: "holder fell silent",
  store_unreachable: "holder lost the store", deaf: "holder never heard", fenced: "holder was fenced",
  handed_over: "handed over", failed: "failed by an administrator",
  unreachable: "clients lost the holder", cut_from_peers: "other holders lost the holder",
  limping: "holder limped", slow_replay: "replay was overtaken",
};
/** As `CallTimes` counts them. */
const CALL_TIMES = ["0.3 ms", "1 ms", "3 ms", "10 ms", "30 ms", "100 ms", "0.5 s", "2 s", "10 s", "more"];
const REFRESH_MS = 1000, SAMPLES = 60, ROWS = 8;

/** By rank: the last reading, and recent requests per second, with null where it did not serve throughout. */
const loads = new Map();
/** Where the status can be read. The first answered last. */
const sources = [location.origin];

const byId = (id) => document.getElementById(id);
const number = (value) => (value == null ? "–" : Math.round(value).toLocaleString("en"));
const millis = (micros) => `${(micros / 1000).toFixed(1)} ms`;
const sum = (values) => values.reduce((a, b) => a + b, 0);
const pill = (mood, text) => element("span", `pill ${mood}`, text);

function element(tag, className, ...children) {
  const node = Object.assign(document.createElement(tag), { className });
  node.append(...children);
  return node;
}

function fill(id, header, rows) {
  const row = (tag, cells) => element("tr", "", ...cells.map((cell) => element(tag, "", cell ?? "–")));
  const lines = rows.length ? [row("th", header), ...rows.map((cells) => row("td", cells))] : [row("th", ["none"])];
  byId(id).replaceChildren(...lines);
}

/** Takes how many calls took each of the times in CALL_TIMES. */
function slowestHundredth(counts) {
  const all = sum(counts);
  return all > 0 ? CALL_TIMES.find((_, place) => sum(counts.slice(0, place + 1)) >= 0.99 * all) : null;
}

function sampleLoad({ rank, epoch, phase, status }) {
  const old = loads.get(rank), at = performance.now();
  const total = phase === "active" ? status.counters.queries_total + status.counters.changes_total : null;
  const steady = total !== null && old?.total != null && old.epoch === epoch;
  const rate = steady ? (Math.max(0, total - old.total) * 1000) / (at - old.at) : null;
  const { read_bytes_total = 0, written_bytes_total = 0, calls_total: calls = [] } = status?.counters ?? {};
  const bytes = read_bytes_total + written_bytes_total;
  const bytesPerSecond = steady ? (Math.max(0, bytes - old.bytes) * 1000) / (at - old.at) : 0;
  const slowest = steady ? slowestHundredth(calls.map((count, place) => count - old.calls[place])) : null;
  const rates = old ? [...old.rates, rate].slice(-SAMPLES) : [];
  loads.set(rank, { epoch, total, at, rates, bytes, bytesPerSecond, calls, slowest });
}

function showRanks(ranks) {
  const peak = Math.max(1, ...ranks.flatMap(({ rank }) => loads.get(rank).rates));
  const bar = (rate) => {
    const node = element("i", rate === null ? "gap" : "");
    if (rate !== null) node.style.height = `${(100 * rate) / peak}%`;
    return node;
  };
  const header = ["Rank", "State", "Server", "Epoch", "Requests/s", "Last minute", "Clients", "Blocked", "Inodes", "99% within"];
  fill("ranks", header, ranks.map((info) => {
    const counters = info.status?.counters, { rates, slowest } = loads.get(info.rank);
    const state = info.damage ? "damaged" : info.phase ?? "down";
    const note = info.handing_over ? ", handing over" : info.service.Draining ? ", draining" : "";
    return [
      info.rank, pill(state === "active" ? "good" : PHASES.includes(state) ? "wait" : "bad", state + note),
      info.server, info.epoch, number(rates.at(-1)), element("div", "history", ...rates.map(bar)),
      number(counters?.sessions), number(counters?.blocked_requests), number(counters?.inodes), slowest,
    ];
  }));
}

function showTakeovers({ takeovers, ranks }) {
  const shown = takeovers.filter(({ epoch }) => epoch > 1).slice(-ROWS).reverse().map((takeover) => {
    const rank = ranks[takeover.rank], current = rank.epoch === takeover.epoch;
    const done = takeover.phase_micros.length > 0;
    const times = (done || !current ? takeover.phase_micros : rank.status?.phase_micros) ?? [];
    const phases = times.filter(([phase]) => PHASES.includes(phase)), total = sum(phases.map(([, micros]) => micros));
    return { ...takeover, phases, total, took: done ? millis(total) : current ? "under way" : "cut short" };
  });
  const longest = Math.max(1, ...shown.map(({ total }) => total));
  const segment = ([phase, micros]) => {
    const node = Object.assign(element("i", phase), { title: `${phase}: ${millis(micros)}` });
    node.style.width = `${(100 * micros) / longest}%`;
    return node;
  };
  fill("takeovers", ["When", "Rank", "Epoch", "Moved", "Why", "Phases", "Took"], shown.map((one) => [
    new Date(one.at.seconds * 1000).toLocaleString("sv"), one.rank, one.epoch, `${one.from ?? "nobody"} → ${one.to}`,
    CAUSES[one.cause] ?? "holder found damage", element("div", "timeline", ...one.phases.map(segment)), one.took,
  ]));
}

function showNodes({ standbys, monitors }) {
  fill("standbys", ["Server", "Follows rank", "State"], standbys.map(({ server, following, warm, trouble }) => [
    server, following, trouble ? pill("bad", "in trouble") : warm ? pill("good", "warm") : pill("quiet", "cold"),
  ]));
  fill("monitors", ["Name", "Address", "State"], monitors.map(({ name, address, pid, leader }) => [
    name, address, pid === null ? pill("bad", "down") : pill("good", leader ? "leader" : "up"),
  ]));
}

function showHealth(mood, text) {
  Object.assign(byId("health"), { className: `pill ${mood}`, textContent: text });
  document.querySelector("main").classList.toggle("stale", mood === "bad");
}

function show(status) {
  const ranks = status.ranks.filter(({ service }) => !service.Retired), { warnings } = status;
  ranks.forEach(sampleLoad);
  showRanks(ranks);
  showTakeovers(status);
  showNodes(status);
  const advice = ({ cause, remedy }) => element("p", "", element("b", "", cause), remedy);
  byId("warnings").replaceChildren(...warnings.map(advice));
  showHealth(...(warnings.length ? ["wait", "needs attention"] : ["good", "healthy"]));
  const requests = sum(ranks.map(({ rank }) => loads.get(rank).rates.at(-1) ?? 0));
  const bytes = sum(ranks.map(({ rank }) => loads.get(rank).bytesPerSecond));
  const pool = ranks.map((info) => info.status?.counters.data_pool).find(Boolean);
  byId("summary").textContent = [
    `${number(requests)} requests/s`, `${number(bytes / 2 ** 20)} MiB/s`,
    pool && `${number(pool.free_bytes / 2 ** 30)} of ${number(pool.total_bytes / 2 ** 30)} GiB free`,
    `balancer ${status.balancer ? "on" : "off"}`,
  ].filter(Boolean).join(" · ");
}

/** Asks each known monitor in turn, and learns of the others from the one that answers. */
async function read() {
  for (let tries = sources.length; tries > 0; tries--) {
    try {
      const status = await (await fetch(`${sources[0]}/status.json`, { signal: AbortSignal.timeout(2000) })).json();
      const others = status.monitors.map(({ address }) => `http://${address.replace(/\d+$/, location.port || 80)}`);
      others.forEach((other) => sources.includes(other) || sources.push(other));
      return status;
    } catch {
      sources.push(sources.shift());
    }
  }
}

async function refresh() {
  const status = await read();
  setTimeout(refresh, REFRESH_MS);
  if (status) show(status);
  else showHealth("bad", "no monitor answers");
}

byId("legend").append(...PHASES.map((phase) => element("span", phase, phase)));
refresh();
