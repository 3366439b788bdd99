// Renders fleet.json. Site data reaches the document only through textContent.
const REFRESH_MILLIS = 5000;
const SEARCH_DELAY_MILLIS = 200;
const PAGE_SIZE = 50;
const HOUR_MILLIS = 3600 * 1000;
const DAY_MILLIS = 24 * HOUR_MILLIS;
const REQUEST_TIMEOUT_MILLIS = 10000;
const CHART = { left: 56, right: 630, top: 8, bottom: 226 };

// The page's URL keeps these inputs, so that a reload does.
const INPUT_IDS_BY_PARAMETER = {
  search: "device-search",
  filter: "device-filter",
  stale_hours: "stale-hours",
  from: "period-from",
  to: "period-to",
  round_search: "round-search",
  rounds: "round-filter",
};
// By the parameter of a table's page index: the prefix of the ids of its controls.
const PAGER_PREFIXES = { page: "", round_page: "round-" };

const DEFAULT_PARAMETERS = { filter: "all", stale_hours: "24", rounds: "slowest", sort: "last_sync" };
const MAX_LISTED_PARTITION_COUNT = 3;

let report = null;
const pageIndexes = {};
// The server sorts the devices by this field; a minus sign reverses the order.
let deviceSort;
// The order_id that the later pages of the device table continue, or empty.
let orderId = "";
// The same for the table of rounds.
let roundOrderId = "";
let renderedProblems;
// The fragment that the page itself has last put in its address.
let ownFragment;
let requestCount = 0;
let refreshTimer;
// By the id of any other table: the heading of the sorted column, and 1 or -1.
const sortOrders = new Map();

const getElement = (id) => document.getElementById(id);
const formatCount = (count) => count?.toLocaleString("en-US") ?? "-";
const getStaleHours = () => Math.max(0, Number(getElement("stale-hours").value));
const findSite = (siteId) => report.sites.find((site) => site.site_id === siteId);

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

function formatClockTime(time, hasSeconds = true) {
  return new Date(time).toLocaleString("en-US", {
    month: "short", day: "numeric", hourCycle: "h23", hour: "2-digit", minute: "2-digit",
    second: hasSeconds ? "2-digit" : undefined,
  });
}

// A time is in UTC in a URL, and in the browser's time zone in its input.
function readInput(id) {
  const { type, value } = getElement(id);
  return type === "datetime-local" ? new Date(value).toJSON() ?? "" : value;
}

function writeInput(id, value) {
  const input = getElement(id);
  if (input.type === "datetime-local") {
    const time = new Date(value);
    input.value = new Date(time - time.getTimezoneOffset() * 60000).toJSON()?.slice(0, 16) ?? "";
  } else {
    input.value = value;
  }
}

function describeProblem(site) {
  return site.is_clock_refused ? "clock refused" : site.problem ?? site.warning
    ?? (site.is_interrupted ? "its last sync has not finished" : "");
}

// Names are quoted, because any text can be one.
function formatPartitions(names) {
  if (names === null) return "all";
  const omittedCount = names.length - MAX_LISTED_PARTITION_COUNT;
  return (names.slice(0, MAX_LISTED_PARTITION_COUNT).map((name) => JSON.stringify(name)).join(", ") || "none")
    + (omittedCount > 0 ? ` and ${formatCount(omittedCount)} more` : "");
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

function createHeading([heading, , className], direction, setDirection) {
  const cell = createElement("th", "", className);
  cell.setAttribute("aria-sort", ["descending", "none", "ascending"][direction + 1]);
  cell.appendChild(createElement("button", heading))
    .addEventListener("click", () => setDirection(-direction || 1));
  return cell;
}

function createLocalHeading(column, id) {
  const order = sortOrders.get(id);
  return createHeading(column, order?.heading === column[0] ? order.direction : 0, (direction) => {
    sortOrders.set(id, { heading: column[0], direction });
    renderTables();
  });
}

function createDeviceHeading(column) {
  const field = column[3];
  return createHeading(column, { [field]: 1, [`-${field}`]: -1 }[deviceSort] ?? 0, (direction) => {
    deviceSort = direction > 0 ? field : `-${field}`;
    showPage("page", 0);
  });
}

// A column is [heading, function from row to text, optional class name, optional sort key].
function renderTable(id, rows, columns, createColumnHeading = createLocalHeading) {
  const table = getElement(id);
  const focusIndex = [...table.querySelectorAll("button")].indexOf(document.activeElement);
  table.replaceChildren();
  if (rows.length === 0) {
    table.append(createElement("caption", "None", "muted"));
    return;
  }
  table.createTHead().insertRow().append(...columns.map((column) => createColumnHeading(column, id)));
  const body = table.createTBody();
  for (const row of sortRows(id, rows, columns)) {
    body.insertRow().append(
      ...columns.map(([, getText, className]) => createElement("td", getText(row) ?? "-", className)));
  }
  table.querySelectorAll("button")[focusIndex]?.focus({ preventScroll: true });
}

function renderHealth(state, problems) {
  Object.assign(getElement("readiness"), {
    textContent: state,
    className: `badge ${{ healthy: "good", checking: "muted" }[state] ?? "bad"}`,
  });
  if (renderedProblems === JSON.stringify(problems)) return; // New elements would clear the user's selection.
  renderedProblems = JSON.stringify(problems);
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
  const pinnedVersion = report.sites.find((site) => site.name === report.site)?.pinned_version;
  const totals = [
    [pinnedVersion ? `Schema version, pinned to ${pinnedVersion}` : "Schema version", report.schema_version],
    ["Devices", report.device_count],
    ["Connected here", report.device_connection_count],
    [`Not synced in ${getStaleHours()} h`, report.stale_device_count],
    ["Sites with held edits", report.holding_site_count],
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

function addShape(tag, attributes, text = "", parent = getElement("sync-chart")) {
  const shape = document.createElementNS("http://www.w3.org/2000/svg", tag);
  Object.entries(attributes).forEach(([name, value]) => shape.setAttribute(name, value));
  shape.textContent = text;
  return parent.appendChild(shape);
}

function renderSyncChart() {
  getElement("sync-chart").replaceChildren();
  const { from, to, intervals } = report.sync_times;
  const fromMillis = Date.parse(from);
  const periodMillis = Math.max(1, Date.parse(to) - fromMillis);
  const slowestMillis = Math.max(100, ...intervals.map((interval) => interval.slowest.duration_millis));
  const unitMillis = slowestMillis > 60000 ? 60000 : 1;
  const magnitude = unitMillis * 10 ** Math.floor(Math.log10(slowestMillis / unitMillis));
  const maxDuration = Math.ceil(slowestMillis / magnitude) * magnitude;
  const getX = (fraction) => CHART.left + (CHART.right - CHART.left) * Math.min(1, fraction);
  const getY = (duration) => CHART.bottom - (CHART.bottom - CHART.top) * duration / maxDuration;
  for (const duration of [0, maxDuration / 2, maxDuration]) {
    const y = getY(duration);
    addShape("line", { x1: CHART.left, x2: CHART.right, y1: y, y2: y });
    addShape("text", { x: CHART.left - 8, y: y + 4, "text-anchor": "end" }, formatDuration(duration));
  }
  for (const fraction of [0, 0.25, 0.5, 0.75, 1]) {
    const anchor = { 0: "start", 1: "end" }[fraction] ?? "middle";
    addShape("text", { x: getX(fraction), y: CHART.bottom + 18, "text-anchor": anchor },
      formatClockTime(fromMillis + fraction * periodMillis, periodMillis < HOUR_MILLIS));
  }
  for (const { count, median_millis: medianMillis, slowest } of intervals) {
    const cx = getX((Date.parse(slowest.start_time) - fromMillis) / periodMillis);
    addShape("circle", { class: "median", cx, cy: getY(medianMillis), r: 2 });
    addShape("title", {},
      `${slowest.name} at ${slowest.depot}, ${formatClockTime(slowest.start_time)}:`
        + ` ${formatDuration(slowest.duration_millis)}, the slowest of ${formatCount(count)}`,
      addShape("circle", { class: "slowest", cx, cy: getY(slowest.duration_millis), r: 3.5 }));
  }
}

function renderRounds() {
  const times = report.sync_times;
  const unit = (getElement("round-filter").value === "all" ? "round" : "device") + (times.count === 1 ? "" : "s");
  getElement("sync-summary").textContent =
    `${formatClockTime(times.from, false)} to ${formatClockTime(times.to, false)}: ` + (times.count === 0
      ? "no round"
      : `${formatCount(times.count)} ${unit}, median ${formatDuration(times.median_millis)},`
        + ` p99 ${formatDuration(times.p99_millis)}`)
    + (times.incomplete_device_count === 0 ? ""
      : `. Incomplete: later rounds may have displaced those of ${formatCount(times.incomplete_device_count)}`
        + ` device${times.incomplete_device_count === 1 ? "" : "s"}`);
  renderPager("round_page", times.position_count);
  renderTable("rounds", times.rounds, [
    ["Device", (round) => round.name],
    ["Duration", (round) => formatDuration(round.duration_millis), "number"],
    ["Start", (round) => formatClockTime(round.start_time)],
    ["End", (round) => formatClockTime(Date.parse(round.start_time) + round.duration_millis)
      + (round.is_interrupted ? ", interrupted" : "")],
    ["Depot", (round) => round.depot],
  ], ([heading, , className]) => createElement("th", heading, className));
}

function renderPager(parameter, rowCount) {
  const prefix = PAGER_PREFIXES[parameter];
  const lastPageIndex = Math.max(0, Math.ceil(rowCount / PAGE_SIZE) - 1);
  const pageIndex = Math.min(pageIndexes[parameter], lastPageIndex);
  pageIndexes[parameter] = pageIndex;
  const startIndex = pageIndex * PAGE_SIZE;
  getElement(`${prefix}page-range`).textContent = rowCount === 0 ? ""
    : `${formatCount(startIndex + 1)} to ${formatCount(Math.min(rowCount, startIndex + PAGE_SIZE))}`
      + ` of ${formatCount(rowCount)}`;
  getElement(`${prefix}previous-page`).disabled = pageIndex === 0;
  getElement(`${prefix}next-page`).disabled = pageIndex === lastPageIndex;
}

function renderVersions() {
  renderTable("versions", report.versions, [
    ["Version", (row) => row.schema_version ?? "never synced"],
    ...["Last hour", "Last day", "Last week", "Longer"].map(
      (heading, index) => [heading, (row) => formatCount(row.counts_by_age[index]), "number"]),
    ["Total", (row) => formatCount(row.counts_by_age.reduce((sum, count) => sum + count)), "number"],
  ]);
}

function renderDepots() {
  const sites = new Map(report.sites.map((site) => [site.name, site]));
  const getReportAge = (depot) => getAgeMillis(sites.get(depot.name)?.last_sync ?? null);
  const getProblem = (depot) => depot.is_unreachable ? "unreachable" : describeProblem(sites.get(depot.name) ?? {});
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
    ["Held edits", (depot) => formatCount(sites.get(depot.name)?.quarantined_edit_count), "number"],
    ["Problem", getProblem],
  ]);
}

function renderPartitions() {
  getElement("partition-section").hidden = report.partitions.length === 0;
  renderTable("partitions", [...report.partitions].sort((a, b) => a.holders.length - b.holders.length), [
    ["Name", (partition) => partition.name],
    ["Holders", (partition) => partition.holders.length, "number"],
    ["Depots", (partition) => partition.holders.join(", ")],
  ]);
}

function renderClockRefusals() {
  renderTable("clock-refusals", report.clock_refusal_site_ids.map(findSite), [
    ["Site", (site) => site.name],
    ["Refused", (site) => formatAge(site.clock_refusal_time), "",
      (site) => getAgeMillis(site.clock_refusal_time)],
    ["Clock", (site) => formatDuration(Math.abs(site.clock_offset_millis))
      + (site.clock_offset_millis > 0 ? " fast" : " slow")],
    ["State", (site) => site.is_clock_refused ? "still refused" : "synced since"],
  ]);
}

function renderQuarantineAndViolations() {
  getElement("quarantine-summary").textContent = report.quarantine_group_count === report.quarantine.length
    ? "" : `the first ${report.quarantine.length} of ${formatCount(report.quarantine_group_count)} groups`;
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
  if (report.violation_count === null) getElement("violations").caption.textContent = "Unknown";
}

function renderDevices() {
  const page = report.device_pages[getElement("device-filter").value || "all"];
  renderPager("page", page.position_count);
  renderTable("devices", page.site_ids.map(findSite), [
    ["Name", (device) => device.name, "", "name"],
    ["Last sync", (device) => (device.is_watching ? "watching as of " : "") + formatAge(device.last_sync),
      "", "last_sync"],
    ["Duration", (device) => device.duration_millis ? formatDuration(device.duration_millis) : null,
      "number", "duration_millis"],
    ["Release", (device) => device.release, "", "release"],
    ["Depot", (device) => device.depot, "", "depot"],
    ["Partitions", (device) => formatPartitions(device.partitions), "wrapping", "partitions"],
    ["Version", (device) => device.schema_version, "number", "schema_version"],
    ["Pin", (device) => device.pinned_version, "number", "pinned_version"],
    ["Unsent at last sync", (device) => formatCount(device.pending_edit_count), "number", "pending_edit_count"],
    ["Held edits", (device) => formatCount(device.quarantined_edit_count), "number", "quarantined_edit_count"],
    ["Problem", describeProblem, "", "problem"],
  ], createDeviceHeading);
}

function renderTables() {
  if (report === null) return;
  [renderTotals, renderRounds, renderVersions, renderDepots, renderPartitions, renderClockRefusals,
    renderQuarantineAndViolations,
    renderDevices].forEach((render) => render());
}

function showPage(parameter, index) {
  pageIndexes[parameter] = Math.max(0, index);
  if (parameter === "page" && index <= 0) orderId = "";
  if (parameter === "round_page" && index <= 0) roundOrderId = "";
  if (parameter === "round_page") getElement("rounds").parentElement.scrollTop = 0;
  location.replace(`#${createParameters()}`);
  ownFragment = location.hash;
  refreshReport();
}

function showAddress() {
  const parameters = { ...DEFAULT_PARAMETERS, ...Object.fromEntries(new URLSearchParams(location.hash.slice(1))) };
  Object.entries(INPUT_IDS_BY_PARAMETER).forEach(([name, id]) => writeInput(id, parameters[name] ?? ""));
  Object.keys(PAGER_PREFIXES).forEach((name) => { pageIndexes[name] = Math.max(0, parseInt(parameters[name]) || 0); });
  deviceSort = parameters.sort;
  orderId = roundOrderId = "";
  ownFragment = undefined;
  refreshReport();
}

function createParameters() {
  const inputs = Object.entries(INPUT_IDS_BY_PARAMETER).map(([name, id]) => [name, readInput(id)]);
  return new URLSearchParams(
    { ...Object.fromEntries(inputs), stale_hours: getStaleHours(), sort: deviceSort, ...pageIndexes });
}

function renderFailure(error) {
  if (error.cause === 400) {
    renderHealth("invalid address", [{
      title: "This page's address has an invalid value",
      subjects: [error.message],
      next_step: "Correct it, or remove the part of the address that follows #.",
    }]);
    return;
  }
  const isSignedOut = error.cause === 401;
  renderHealth(isSignedOut ? "signed out" : "unreachable", [{
    title: isSignedOut ? "This depot no longer accepts the token" : "This depot does not answer",
    subjects: [`${error.message}. The figures below are outdated.`],
    next_step: isSignedOut ? "Reload the page, and sign in with the content of DIR/admin-token."
      : "Check that 'syncline serve DIR' runs there, and read its log.",
  }]);
}

// A later call supersedes this one, whose response is then ignored.
async function refreshReport() {
  clearTimeout(refreshTimer);
  const requestNumber = ++requestCount;
  try {
    // location.origin omits credentials in the page's URL, which fetch rejects.
    const query = `${createParameters()}&order_id=${pageIndexes.page === 0 ? "" : orderId}`
      + `&round_order_id=${pageIndexes.round_page === 0 ? "" : roundOrderId}`;
    const response = await fetch(new URL(`fleet.json?${query}`, location.origin + location.pathname),
      { signal: AbortSignal.timeout(REQUEST_TIMEOUT_MILLIS) });
    if (response.status === 400) throw new Error(await response.text(), { cause: response.status });
    if (!response.ok) throw new Error(`HTTP status ${response.status}`, { cause: response.status });
    const receivedReport = await response.json();
    if (requestNumber !== requestCount) return;
    report = receivedReport;
    orderId = report.order_id;
    roundOrderId = report.sync_times.order_id;
    [renderHeader, renderSyncChart, renderTables].forEach((render) => render());
  } catch (error) {
    if (requestNumber !== requestCount) return;
    renderFailure(error);
  }
  refreshTimer = setTimeout(refreshReport, REFRESH_MILLIS);
}

// The report has a page for each filter, so the first one needs no request.
function changeFilter() {
  if (report !== null && pageIndexes.page === 0) renderDevices();
  showPage("page", 0);
}

// The depot reads every site for each request, so typing sends one after a pause.
function scheduleSearch(pageParameter) {
  requestCount++;
  clearTimeout(refreshTimer);
  refreshTimer = setTimeout(() => showPage(pageParameter, 0), SEARCH_DELAY_MILLIS);
}

// An empty start selects the depot's default, which is the last day.
function showPeriodSince(startTime) {
  writeInput("period-from", startTime);
  writeInput("period-to", "");
  showPage("round_page", 0);
}

addEventListener("hashchange", () => {
  if (location.hash !== ownFragment) showAddress();
});
for (const [name, prefix] of Object.entries(PAGER_PREFIXES)) {
  getElement(`${prefix}previous-page`).addEventListener("click", () => showPage(name, pageIndexes[name] - 1));
  getElement(`${prefix}next-page`).addEventListener("click", () => showPage(name, pageIndexes[name] + 1));
}
for (const id of ["device-search", "stale-hours"]) {
  getElement(id).addEventListener("input", () => scheduleSearch("page"));
}
for (const id of ["period-from", "period-to", "round-search", "round-filter"]) {
  getElement(id).addEventListener("input", () => scheduleSearch("round_page"));
}
for (const [id, ageMillis] of [["last-hour", HOUR_MILLIS], ["last-week", 7 * DAY_MILLIS]]) {
  getElement(id).addEventListener("click", () => showPeriodSince(Date.parse(report?.time) - ageMillis));
}
getElement("last-day").addEventListener("click", () => showPeriodSince(""));
getElement("device-filter").addEventListener("change", changeFilter);
getElement("time-zone").textContent = Intl.DateTimeFormat().resolvedOptions().timeZone;
showAddress();
