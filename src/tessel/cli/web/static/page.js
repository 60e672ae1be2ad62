// Names come from users, so text only ever enters the page through `append` and attributes.

const POLL_MILLISECONDS = 2000;
const $ = (selector) => document.querySelector(selector);
const count = (number) => Math.round(number).toLocaleString("en");
const clock = (seconds) => new Date(seconds * 1000).toLocaleTimeString();
let nodes = [];

function make(tag, className, ...children) {
  const element = document.createElement(tag);
  element.className = className;
  element.append(...children);
  return element;
}

function titled(element, title) {
  element.title = title;
  return element;
}

function bytes(size) {
  const power = Math.min(5, Math.floor(Math.log10(Math.max(1, size)) / 3));
  return power ? `${(size / 1000 ** power).toFixed(1)} ${"kMGTP"[power - 1]}B` : `${count(size)} B`;
}

function duration(seconds) {
  if (seconds < 100) return `${count(seconds)} s`;
  return seconds < 6000 ? `${count(seconds / 60)} min` : `${(seconds / 3600).toFixed(1)} h`;
}

const timeLeft = ({ seconds_left, may_take_longer }) =>
  seconds_left >= 1 ? duration(seconds_left) + (may_take_longer ? "+" : "") : "";

function bar(part, whole) {
  const filled = make("div", "");
  filled.style.width = `${whole ? (100 * part) / whole : 0}%`;
  return make("td", "", make("div", "bar", filled));
}

const text = (content) => titled(make("td", "text", content), content);
const spanning = (colSpan, ...content) => Object.assign(make("td", "", ...content), { colSpan });
const number = (content, isBad) => make("td", isBad ? "number bad" : "number", content);

function showTiles({ heads, nodes, jobs }, now) {
  const tile = (label, value, isBad) =>
    make("div", "tile", make("span", "", label), make("b", isBad ? "bad" : "", ...[value].flat()));
  const of = (part, whole) => [count(part), make("small", "", ` of ${count(whole)}`)];
  const upTile = (label, members) => {
    const up = members.filter((member) => member.ready).length;
    return tile(label, of(up, members.length), up < members.length);
  };
  const running = jobs.filter((job) => job.state === "running").length;
  $("#tiles").replaceChildren(
    tile("Jobs running", of(running, jobs.length)),
    tile("Slots in use", of(now.busy_slots, now.slots)),
    upTile("Nodes up", nodes),
    ...(heads.length ? [upTile("Heads up", heads)] : []),
    tile("Stored", bytes(now.stored_bytes)),
    tile("Packs short of copies", count(now.short_packs), now.short_packs),
  );
}

function showChart(selector, history, field, limitField, format) {
  const svg = (tag, attributes) => {
    const element = document.createElementNS("http://www.w3.org/2000/svg", tag);
    for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
    return element;
  };
  const start = history[0].time, end = history.at(-1).time;
  const top = Math.max(...history.map((sample) => sample[limitField ?? field]));
  const x = (sample) => (1000 * (sample.time - start)) / (end - start || 1);
  const points = (name) => history.map((s) => `${x(s)},${99 - (98 * s[name]) / (top || 1)}`).join(" ");
  const picture = svg("svg", { viewBox: "0 0 1000 100", preserveAspectRatio: "none", role: "img" });
  picture.append(
    svg("polygon", { class: "area", points: `0,100 ${points(field)} ${x(history.at(-1))},100` }),
    svg("polyline", { class: "line", points: points(field) }),
  );
  if (limitField) picture.append(svg("polyline", { class: "limit", points: points(limitField) }));
  const axis = make("div", "axis", make("small", "", clock(start)), make("small", "", clock(end)));
  $(selector).replaceChildren(make("small", "", format(top)), picture, axis);
}

function limitCell(limit) {
  const part = limit ? Math.max(limit.recent, limit.ahead) : 0;
  if (part < 0.05) return make("td", "limit");
  const place = limit.site ? `${limit.site.split("/").at(-1)}: ` : "";
  const share = make("b", "", `${Math.round(100 * part)}% `);
  return titled(make("td", "limit", share, place, limit.problem), limit.remedy);
}

function jobRow(job) {
  const { insight } = job;
  // A default name is the script's whole path and its arguments. The folders say the least.
  const name = titled(make("td", "text", job.name.replace(/^'?\/\S*\//, "")), job.name);
  name.prepend(make("small", "", `${job.id.slice(0, 8)} `));
  const row = make("tr", "", name, text(job.user), make("td", insight ? "" : "warn", job.state));
  if (!insight) {
    row.append(spanning(5), number(bytes(job.stored_bytes)), spanning(2));
    return row;
  }
  row.append(
    bar(job.done, job.submitted),
    number(`${count(job.done)} / ${count(job.submitted)}`),
    number(count(insight.busy_slots)),
    number(count(job.failed), job.failed),
    number(timeLeft(insight)),
    number(bytes(job.stored_bytes)),
    number(count(insight.short_packs), insight.short_packs),
    limitCell(insight.limits[0]),
  );
  return row;
}

function showJobs(jobs) {
  const ordered = jobs.toSorted((a, b) => !a.insight - !b.insight);
  const none = make("tr", "", spanning(11, "No unfinished jobs."));
  $("#jobs tbody").replaceChildren(...(jobs.length ? ordered.map(jobRow) : [none]));
}

const stateOf = (node) => (!node.ready ? "down" : node.draining ? "draining" : "up");
const busyOf = (node) => (node.ready ? node.busy_cores : 0);

function nodeSquare(node) {
  const square = make("div", stateOf(node));
  square.style.setProperty("--busy", `${(100 * busyOf(node)) / (node.cores || 1)}%`);
  square.onclick = () => {
    $("#filter").value = node.name;
    showNodeRows();
  };
  return titled(square, `${node.name}: ${stateOf(node)}, ${busyOf(node)} of ${node.cores} slots`);
}

function showNodeRows() {
  const wanted = $("#filter").value.trim().toLowerCase();
  const rank = (node) => ["down", "draining", "up"].indexOf(stateOf(node));
  const rows = nodes
    .filter((node) => `${node.name} ${node.machine} ${stateOf(node)}`.toLowerCase().includes(wanted))
    .sort((a, b) => rank(a) - rank(b))
    .map((node) => make(
      "tr", "", text(node.name), text(node.machine ?? ""),
      make("td", ["bad", "warn", ""][rank(node)], stateOf(node)),
      bar(busyOf(node), node.cores), number(`${busyOf(node)} / ${node.cores}`),
      number(bytes(node.stored_bytes)), number(bytes(node.sent_bytes)),
    ));
  $("#nodes tbody").replaceChildren(...rows);
}

function warn(message) {
  $("#alert").textContent = message;
  $("#alert").hidden = !message;
}

function show({ title, trouble, view, history }) {
  $("#title").textContent = title;
  const problems = view.heads.filter((head) => head.problem).map((h) => `${h.name}: ${h.problem}.`);
  warn(trouble || [...(view.knows_jobs ? [] : ["No head can list the jobs."]), ...problems].join(" "));
  if (!history.length) return;
  $("main").hidden = false;
  $("#updated").textContent = `as of ${clock(history.at(-1).time)}`;
  showTiles(view, history.at(-1));
  showChart("#slots", history, "busy_slots", "slots", (slots) => `${count(slots)} slots`);
  showChart("#stored", history, "stored_bytes", null, bytes);
  showJobs(view.jobs);
  nodes = view.nodes;
  $("#map").replaceChildren(...nodes.map(nodeSquare));
  showNodeRows();
}

async function poll() {
  const token = location.hash.replace("#token=", "");
  const response = await fetch("state", { headers: { Authorization: `Bearer ${token}` } })
    .catch(() => null);
  if (response?.ok) show(await response.json());
  else if (response?.status === 401) warn("Open the whole address that `tessel dashboard` printed.");
  else warn("`tessel dashboard` does not answer, so these figures are old.");
}

function pollForever() {
  poll().finally(() => setTimeout(pollForever, POLL_MILLISECONDS));
}

$("#filter").oninput = showNodeRows;
pollForever();
