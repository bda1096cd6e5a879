import { createElement, patchChildren } from "./elements.js";
import { formatDuration } from "./formats.js";
import { renderJob, renderJobList } from "./jobs.js";
import { createCoordinatorLink, describeState, listNodes, renderNodes } from "./nodes.js";
import { RUNS_PER_PAGE, renderQueues, renderRun, renderRunList } from "./runs.js";
import { DEFAULT_MINUTES, renderWorker } from "./timeline.js";

const REFRESH_MILLIS = 2000;
const REQUEST_TIMEOUT_MILLIS = 8000;
const MAX_FETCHED_JOBS = 25000;

/** The analysis of a run lists all its jobs, so a large one is refreshed less often. */
const REFRESHED_JOBS_PER_MILLISECOND = 4;

/** Data that is older than this is marked, even while its request has neither failed nor timed out. */
const STALE_MILLIS = 5000;

/** The last answer about the nodes. A coordinator gives it even without a quorum. */
let cluster = { nodes: [] };

/** The current page: its address, the user's settings, and the renderer of its last data. */
let page;

/** The user's settings of each visited page, such as its filter and order. */
const statesByHash = new Map();

/** The body of the first 401. The browser then forgets the token, so later ones lack the cause. */
let firstRejection;

async function fetchJson(path, method = "GET") {
  let response;
  try {
    // location.origin omits credentials in the page's URL, which fetch rejects.
    response = await fetch(`${location.origin}/api/v1/${path}`, {
      method,
      headers: { "X-Willow-Request": "1" },
      signal: AbortSignal.timeout(REQUEST_TIMEOUT_MILLIS),
    });
  } catch {
    throw new Error(`The coordinator at ${location.host} does not answer`);
  }
  if (response.status === 401) {
    firstRejection ??= response.json();
    throw new Error(`${(await firstRejection).error}. Reload the page to sign in again`);
  }
  const body = await response.json();
  if (!response.ok) throw new Error(body.error);
  return body;
}

/** Fetches the data of a page, and returns the function that renders it. */
async function loadPage({ hash, state }) {
  const [kind, id] = hash.split("/");
  if (kind === "#job") {
    const job = await fetchJson(`jobs/${id}`);
    return () => renderJob(job);
  }
  if (kind === "#run") {
    const analysis = await fetchJson(`run-analyses/${id}`);
    state.refreshMillis = Math.max(REFRESH_MILLIS, analysis.jobs.length / REFRESHED_JOBS_PER_MILLISECOND);
    return () => renderRun(analysis, state);
  }
  if (kind === "#worker") {
    const samples = await fetchJson(`workers/${id}/timeline?minutes=${state.minutes ?? DEFAULT_MINUTES}`);
    const endMillis = Date.now();
    const findWorker = () => cluster.nodes.find((node) => node.id === decodeURIComponent(id));
    return () => (findWorker() ? [renderWorker(findWorker(), samples, endMillis, state)] : []);
  }
  const [runs, queues, jobs] = await Promise.all([
    fetchJson(`runs?limit=${RUNS_PER_PAGE}${state.runsBeforeMillis ? `&before_millis=${state.runsBeforeMillis}` : ""}`),
    fetchJson("queues"),
    fetchJson(`jobs?limit=${MAX_FETCHED_JOBS}`),
  ]);
  return () => [
    renderRunList(runs, state),
    renderQueues(queues),
    ...renderNodes(cluster, state),
    renderJobList(jobs, state),
  ];
}

function getRefreshMillis() {
  return page.state.refreshMillis ?? REFRESH_MILLIS;
}

function renderBanner() {
  const ageMillis = Date.now() - page.loadedAtMillis;
  const isStale = page.error !== null || ageMillis > STALE_MILLIS * (getRefreshMillis() / REFRESH_MILLIS);
  const coordinators = listNodes(cluster, "coordinator");
  const others = coordinators.filter(
    (node) => new URL(node.url).host !== location.host && describeState(node) !== "down",
  );
  const listIds = (state) => coordinators.filter((node) => describeState(node) === state).map((node) => node.id);
  const downIds = listIds("down");
  const waitingIds = listIds("waiting");
  const hasNoLeader = coordinators.length > 0 && !coordinators.some((node) => node.leader);
  const downWorkerCount = listNodes(cluster, "worker").filter((node) => node.state === "down").length;
  const messages = [
    hasNoLeader && ["The coordinators have no leader, so no job can start or commit."],
    downIds.length > 0 && [`Down: ${downIds.join(", ")}.`],
    waitingIds.length > 0 && [`Waiting: ${waitingIds.join(", ")}.`],
    downWorkerCount > 0 && [`Workers down: ${downWorkerCount}.`],
    isStale && [`${page.error ?? `The coordinator at ${location.host} has not answered yet`}.`],
    isStale && page.render && [`This data is ${formatDuration(ageMillis / 1000)} old.`],
    isStale && others.length > 0 && ["Other coordinators:", ...others.map(createCoordinatorLink)],
  ];
  const parts = messages.filter(Boolean).map((message) => createElement("span", {}, ...message));
  patchChildren(document.getElementById("banner"), parts);
  document.getElementById("view").classList.toggle("stale", isStale);
}

function renderPage() {
  patchChildren(
    document.getElementById("view"),
    page.render?.() ?? (page.error ? renderNodes(cluster, page.state) : []),
  );
  renderBanner();
}

async function refreshPage() {
  const current = page;
  const requestNumber = ++current.requestCount;
  const [nodes, content] = await Promise.allSettled([fetchJson("cluster"), loadPage(current)]);
  if (requestNumber < current.requestCount) return;
  cluster = nodes.value ?? cluster;
  current.error = (content.reason ?? nodes.reason)?.message ?? null;
  if (content.value) Object.assign(current, { render: content.value, loadedAtMillis: Date.now() });
  renderPage();
}

function openPage() {
  const state = statesByHash.get(location.hash) ?? {};
  statesByHash.set(location.hash, state);
  page = { hash: location.hash, state, render: null, error: null, loadedAtMillis: Date.now(), requestCount: 0 };
  renderPage();
  return refreshPage();
}

async function handleClick({ target: { dataset, textContent } }) {
  if (dataset.state) {
    page.state[dataset.state] = JSON.parse(dataset.value);
    renderPage();
    await refreshPage();
  } else if (dataset.cancel && confirm(`${textContent}? Jobs that depend on it are skipped.`)) {
    await fetchJson(dataset.cancel, "DELETE").catch((error) => alert(error.message));
    await refreshPage();
  }
}

addEventListener("click", handleClick);
addEventListener("input", ({ target }) => {
  page.state.filter = target.value;
  renderPage();
});
addEventListener("hashchange", openPage);
await openPage();
setInterval(renderBanner, 1000);
for (;;) {
  await new Promise((resolve) => setTimeout(resolve, REFRESH_MILLIS));
  if (!document.hidden && Date.now() - page.loadedAtMillis >= getRefreshMillis() - REFRESH_MILLIS) await refreshPage();
}
