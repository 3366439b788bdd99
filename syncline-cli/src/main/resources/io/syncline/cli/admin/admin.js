// Renders fleet.json. Site data reaches the document only through textContent.
const REFRESH_MILLIS = 5000;
const PAGE_SIZE = 50;
const HOUR_MILLIS = 3600 * 1000;
const DAY_MILLIS = 24 * HOUR_MILLIS;
const REQUEST_TIMEOUT_MILLIS = 4000;
const CHART = { left: 56, right: 630, top: 8, bottom: 166 };

const DEVICE_FILTERS = {
  all: (device) => !device.is_revoked,
  stale: (device) => !device.is_revoked && (device.is_push_refused
    || getAgeMillis(device.pushed_until) > getStaleHours() * HOUR_MILLIS),
  quarantine: (device) => !device.is_revoked && device.quarantined_edit_count > 0,
  pinned: (device) => !device.is_revoked && device.pinned_version !== null,
  problem: (device) => !device.is_revoked && describeProblem(device) !== "",
  revoked: (device) => device.is_revoked,
};

let report = null;
let pageIndex = 0;
// By table id: the heading of the sorted column, and 1 or -1.
const sortOrders = new Map();

const getElement = (id) => document.getElementById(id);
const formatCount = (count) => count?.toLocaleString("en-US") ?? "-";
const getStaleHours = () => Number(getElement("stale-hours").value);
const listDevices = () => report.sites.filter((site) => site.role === "device");

// Ages use the time that the depots agree on, because the browser's clock may be wrong.
function getAgeMillis(time) {
  return time === null ? Number.MAX_VALUE : Date.parse(report.time) - Date.parse(time);
}

function formatDuration(millis) {
  const units = [[DAY_MILLIS, "d"], [HOUR_MILLIS, "h"], [60000, "min"], [1000, "s"]];
  const [unitMillis, unit] = units.find(([size]) => millis >= size) ?? [1, "ms"];
  return `${Number((millis / unitMillis).toPrecision(millis / unitMillis < 10 ? 2 : 3))} ${unit}`;
}

function formatAge(time) {
  if (time === null) return "never";
  const ageMillis = getAgeMillis(time);
  return ageMillis < 1000 ? "now" : `${formatDuration(ageMillis)} ago`;
}

function describeProblem(site) {
  return site.is_clock_refused ? "clock refused" : site.problem ?? site.warning ?? "";
}

function createElement(tag, text, className = "") {
  return Object.assign(document.createElement(tag), { textContent: text, className });
}

function sortRows(id, rows, columns) {
  const order = sortOrders.get(id);
  if (!order) return rows;
  const [, getText, className, getKey] = columns.find(([heading]) => heading === order.heading);
  const getNumber = getKey ?? ((row) => Number(String(getText(row)).replaceAll(",", "")) || 0);
  return [...rows].sort((a, b) => order.direction * (getKey || className === "number"
    ? getNumber(a) - getNumber(b)
    : String(getText(a) ?? "").localeCompare(getText(b) ?? "")));
}

function createHeading(id, [heading, , className]) {
  const order = sortOrders.get(id);
  const direction = order?.heading === heading ? order.direction : 0;
  const cell = createElement("th", "", className);
  cell.setAttribute("aria-sort", ["descending", "none", "ascending"][direction + 1]);
  cell.appendChild(createElement("button", heading)).addEventListener("click", () => {
    sortOrders.set(id, { heading, direction: -direction || 1 });
    renderTables();
  });
  return cell;
}

// A column is [heading, function from row to text, optional class name, optional numeric sort key].
function renderTable(id, rows, columns, startIndex = 0, maxRowCount = Infinity) {
  const table = getElement(id);
  table.replaceChildren();
  if (rows.length === 0) {
    table.append(createElement("caption", "None", "muted"));
    return;
  }
  table.createTHead().insertRow().append(...columns.map((column) => createHeading(id, column)));
  const body = table.createTBody();
  for (const row of sortRows(id, rows, columns).slice(startIndex, startIndex + maxRowCount)) {
    body.insertRow().append(
      ...columns.map(([, getText, className]) => createElement("td", getText(row) ?? "-", className)));
  }
}

function renderHealth(state, problems) {
  Object.assign(getElement("readiness"), {
    textContent: state,
    className: `badge ${{ healthy: "good", checking: "muted" }[state] ?? "bad"}`,
  });
  getElement("alert").hidden = problems.length === 0;
  getElement("alert").replaceChildren(...problems.map((problem) => {
    const item = document.createElement("li");
    const omittedCount = problem.count - problem.subjects.length;
    item.append(
      createElement("strong", problem.title, "bad"),
      createElement("span", problem.subjects.join("; ")
        + (omittedCount > 0 ? `; and ${formatCount(omittedCount)} more` : "")),
      createElement("span", problem.next_step, "muted"));
    return item;
  }));
}

function renderHeader() {
  document.title = `Syncline ${report.site}`;
  getElement("site-name").textContent = report.site;
  getElement("update-time").textContent = `Updated ${new Date(report.time).toLocaleTimeString()}`;
  const problemCount = report.fleet_problems.length;
  const cleanState = report.is_violation_check_pending ? "checking" : "healthy";
  renderHealth(
    problemCount === 0 ? cleanState : `${problemCount} problem${problemCount === 1 ? "" : "s"}`,
    report.fleet_problems);
}

function renderTotals() {
  const countDevices = (filter) => listDevices().filter(DEVICE_FILTERS[filter]).length;
  const totals = [
    ["Schema version", report.schema_version],
    ["Devices", countDevices("all")],
    ["Connected here", report.device_connection_count],
    [`Not synced in ${getStaleHours()} h`, countDevices("stale")],
    ["With held edits", countDevices("quarantine")],
    ["Dropped values", report.dropped_value_count],
    ["Conflicts", report.fleet_conflict_count],
    ["Unapplied log, kB", Math.ceil(report.unapplied_byte_count / 1000)],
  ];
  getElement("totals").replaceChildren(...totals.map(([label, count]) => {
    const tile = document.createElement("div");
    tile.append(createElement("dt", label), createElement("dd", formatCount(count)));
    return tile;
  }));
}

function addShape(tag, attributes, text = "") {
  const shape = document.createElementNS("http://www.w3.org/2000/svg", tag);
  Object.entries(attributes).forEach(([name, value]) => shape.setAttribute(name, value));
  shape.textContent = text;
  getElement("sync-chart").append(shape);
}

function renderSyncChart() {
  getElement("sync-chart").replaceChildren();
  const rounds = report.sync_rounds;
  const durations = rounds.map((round) => round.duration_millis).sort((a, b) => a - b);
  const getQuantile = (quantile) => durations[Math.ceil(quantile * durations.length) - 1];
  getElement("sync-summary").textContent = rounds.length === 0
    ? "no round since this depot started"
    : `last ${formatCount(rounds.length)} rounds here: median ${formatDuration(getQuantile(0.5))},`
      + ` p99 ${formatDuration(getQuantile(0.99))}`;
  const magnitude = 10 ** Math.floor(Math.log10(Math.max(100, ...durations)));
  const maxDuration = Math.ceil(Math.max(100, ...durations) / magnitude) * magnitude;
  const maxAge = Math.max(60000, ...rounds.map((round) => getAgeMillis(round.end_time)));
  const getX = (age) => CHART.right - (CHART.right - CHART.left) * age / maxAge;
  const getY = (duration) => CHART.bottom - (CHART.bottom - CHART.top) * duration / maxDuration;
  for (const duration of [0, maxDuration / 2, maxDuration]) {
    const y = getY(duration);
    addShape("line", { x1: CHART.left, x2: CHART.right, y1: y, y2: y });
    addShape("text", { x: CHART.left - 8, y: y + 4, "text-anchor": "end" }, formatDuration(duration));
  }
  addShape("text", { x: CHART.left, y: CHART.bottom + 18 }, `${formatDuration(maxAge)} ago`);
  addShape("text", { x: CHART.right, y: CHART.bottom + 18, "text-anchor": "end" }, "now");
  for (const round of rounds) {
    addShape("circle", { cx: getX(getAgeMillis(round.end_time)), cy: getY(round.duration_millis), r: 3 });
  }
}

function renderVersions() {
  const devices = listDevices().filter(DEVICE_FILTERS.all);
  const versions = [...new Set(devices.map((device) => device.schema_version))];
  const createAgeColumn = (heading, minAge, maxAge) => [heading, (version) => formatCount(
    devices.filter((device) => device.schema_version === version
      && getAgeMillis(device.last_sync) >= minAge && getAgeMillis(device.last_sync) < maxAge).length),
    "number"];
  renderTable("versions", versions.sort((a, b) => (b ?? -1) - (a ?? -1)), [
    ["Version", (version) => version ?? "never synced"],
    createAgeColumn("Last hour", -Infinity, HOUR_MILLIS),
    createAgeColumn("Last day", HOUR_MILLIS, DAY_MILLIS),
    createAgeColumn("Last week", DAY_MILLIS, 7 * DAY_MILLIS),
    createAgeColumn("Longer", 7 * DAY_MILLIS, Infinity),
    createAgeColumn("Total", -Infinity, Infinity),
  ]);
}

function renderDepots() {
  const sites = new Map(report.sites.map((site) => [site.name, site]));
  const getReportAge = (depot) => getAgeMillis(sites.get(depot.name)?.last_sync ?? null);
  const getProblem = (depot) => describeProblem(sites.get(depot.name) ?? {});
  const depots = [...report.depots].sort((a, b) => Boolean(getProblem(b)) - Boolean(getProblem(a))
    || getReportAge(b) - getReportAge(a));
  getElement("depot-summary").textContent = `${formatCount(depots.length)} in all`;
  renderTable("depots", depots, [
    ["Name", (depot) => depot.name],
    ["Address", (depot) => depot.address],
    ["Link", (depot) => depot.is_connected ? "direct" : "none"],
    ["Last report", (depot) => formatAge(sites.get(depot.name)?.last_sync ?? null), "", getReportAge],
    ["Version", (depot) => sites.get(depot.name)?.schema_version, "number"],
    ["Lag, entries", (depot) => formatCount(depot.lag_entry_count), "number"],
    ["Pin", (depot) => sites.get(depot.name)?.pinned_version, "number"],
    ["Problem", getProblem],
  ]);
}

function renderClockRefusals() {
  const sites = report.sites.filter((site) => !site.is_revoked && site.clock_refusal_time !== null)
    .sort((a, b) => b.is_clock_refused - a.is_clock_refused
      || getAgeMillis(a.clock_refusal_time) - getAgeMillis(b.clock_refusal_time));
  renderTable("clock-refusals", sites, [
    ["Site", (site) => site.name],
    ["Refused", (site) => formatAge(site.clock_refusal_time), "",
      (site) => getAgeMillis(site.clock_refusal_time)],
    ["Clock", (site) => formatDuration(Math.abs(site.clock_offset_millis))
      + (site.clock_offset_millis > 0 ? " fast" : " slow")],
    ["State", (site) => site.is_clock_refused ? "still refused" : "synced since"],
  ]);
}

function renderQuarantineAndViolations() {
  renderTable("quarantine", report.quarantine, [
    ["Reason", (group) => group.reason],
    ["Author", (group) => group.author],
    ["Version", (group) => group.schema_version, "number"],
    ["Count", (group) => formatCount(group.count), "number"],
  ]);
  getElement("violation-summary").textContent = report.violation_count === null
    ? (report.violation_check_time === null ? "the first check is running" : "the last check failed")
    : `${formatCount(report.violation_count)} found, checked ${formatAge(report.violation_check_time)}`;
  renderTable("violations", report.violations, [
    ["Kind", (violation) => violation.kind],
    ["Table", (violation) => violation.table],
    ["Constraint", (violation) => violation.constraint],
    ["Rows", (violation) => formatCount(violation.row_count), "number"],
  ]);
}

// Only one page of devices is in the document, least recently synced first.
function renderDevices() {
  const searchText = getElement("device-search").value.trim().toLowerCase();
  const devices = listDevices().filter(DEVICE_FILTERS[getElement("device-filter").value])
    .filter((device) => `${device.name} ${device.depot ?? ""}`.toLowerCase().includes(searchText))
    .sort((a, b) => getAgeMillis(b.last_sync) - getAgeMillis(a.last_sync));
  const lastPageIndex = Math.max(0, Math.ceil(devices.length / PAGE_SIZE) - 1);
  pageIndex = Math.min(pageIndex, lastPageIndex);
  const startIndex = pageIndex * PAGE_SIZE;
  const page = devices.slice(startIndex, startIndex + PAGE_SIZE);
  getElement("page-range").textContent = page.length === 0 ? ""
    : `${formatCount(startIndex + 1)} to ${formatCount(startIndex + page.length)}`
      + ` of ${formatCount(devices.length)}`;
  getElement("previous-page").disabled = pageIndex === 0;
  getElement("next-page").disabled = pageIndex === lastPageIndex;
  renderTable("devices", devices, [
    ["Name", (device) => device.name],
    ["Last sync", (device) => formatAge(device.last_sync), "", (device) => getAgeMillis(device.last_sync)],
    ["Release", (device) => device.release],
    ["Depot", (device) => device.depot],
    ["Version", (device) => device.schema_version, "number"],
    ["Pin", (device) => device.pinned_version, "number"],
    ["Unsent at last sync", (device) => formatCount(device.pending_edit_count), "number"],
    ["Held edits", (device) => formatCount(device.quarantined_edit_count), "number"],
    ["Problem", describeProblem],
  ], startIndex, PAGE_SIZE);
}

function renderTables() {
  if (report === null) return;
  [renderTotals, renderVersions, renderDepots, renderClockRefusals, renderQuarantineAndViolations,
    renderDevices].forEach((render) => render());
}

function showPage(index) {
  pageIndex = index;
  if (report !== null) renderDevices();
}

async function refreshReport() {
  try {
    // location.origin omits credentials in the page's URL, which fetch rejects.
    const response = await fetch(new URL("fleet.json", location.origin + location.pathname),
      { signal: AbortSignal.timeout(REQUEST_TIMEOUT_MILLIS) });
    if (!response.ok) throw new Error(`HTTP status ${response.status}`);
    report = await response.json();
    [renderHeader, renderSyncChart, renderTables].forEach((render) => render());
  } catch (error) {
    renderHealth("unreachable", [{
      title: "This depot does not answer",
      subjects: [`${error.message}. The figures below are outdated.`],
      next_step: "Check that 'syncline serve' runs there, and read its log.",
    }]);
  }
  setTimeout(refreshReport, REFRESH_MILLIS);
}

getElement("device-search").addEventListener("input", () => showPage(0));
getElement("device-filter").addEventListener("change", () => showPage(0));
getElement("stale-hours").addEventListener("input", renderTables);
getElement("previous-page").addEventListener("click", () => showPage(pageIndex - 1));
getElement("next-page").addEventListener("click", () => showPage(pageIndex + 1));
refreshReport();
