import { renderJob, renderJobList, renderRuns } from "./jobs.js";
import { renderWorker, renderWorkerMap } from "./workers.js";

const REFRESH_MILLIS = 2000;
const MAX_FETCHED_JOBS = 20000;
const filterInput = document.getElementById("filter");
let jobs = [];

async function fetchJson(path) {
  // location.origin omits credentials in the page's URL, which fetch rejects.
  const response = await fetch(`${location.origin}/api/v1/${path}`);
  const body = await response.json();
  if (!response.ok) throw new Error(body.error);
  return body;
}

async function loadView(hash) {
  const [kind, id] = hash.split("/");
  if (kind === "#job") return renderJob(await fetchJson(`jobs/${id}`));
  const cluster = await fetchJson("cluster");
  if (kind === "#worker") {
    const samples = await fetchJson(`workers/${id}/timeline`);
    return [
      renderWorker(
        cluster.nodes.find((node) => node.id === decodeURIComponent(id)),
        samples,
      ),
    ];
  }
  jobs = await fetchJson(`jobs?limit=${MAX_FETCHED_JOBS}`);
  return [renderRuns(jobs), renderWorkerMap(cluster)];
}

function updateJobList() {
  document.getElementById("job-search").hidden = location.hash !== "";
  document.getElementById("jobs").replaceChildren(...renderJobList(jobs, filterInput.value));
}

async function refreshView() {
  const hash = location.hash;
  try {
    const sections = await loadView(hash);
    if (hash !== location.hash) return;
    document.getElementById("view").replaceChildren(...sections);
    document.getElementById("error").textContent = "";
    updateJobList();
  } catch (error) {
    document.getElementById("error").textContent = error.message;
  }
}

async function pollCluster() {
  // Replacing the elements would clear the user's text selection.
  if (!document.hidden && getSelection().isCollapsed) await refreshView();
  setTimeout(pollCluster, REFRESH_MILLIS);
}

filterInput.addEventListener("input", updateJobList);
addEventListener("hashchange", refreshView);
pollCluster();
