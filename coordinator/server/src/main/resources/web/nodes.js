import { createElement, createLink, createNote, createSection, createShape } from "./elements.js";
import { formatBytes } from "./formats.js";
import { createPagedTable, createTable } from "./tables.js";

export const listNodes = (cluster, role) => cluster.nodes.filter((node) => node.role === role);

export function describeState({ role, state, leader, load, wait_reason }) {
  // Only a coordinator whose process answers has a wait reason.
  if (role === "coordinator" && wait_reason) return "waiting";
  if (load?.draining) return load.drained ? "drained" : "draining";
  return leader ? "leader" : state;
}

const createNodeState = (node) => createElement("span", { class: describeState(node) }, describeState(node));

const listDiskFaults = ({ load }) =>
  (load?.disks ?? []).filter((disk) => !disk.usable).map((disk) => `${disk.data_dir}: ${disk.last_fault}`);

const listProblems = (worker) => [...listDiskFaults(worker), worker.wait_reason].filter(Boolean);

export function describeWorker(worker) {
  const { load } = worker;
  if (!load) return worker.state;
  return [
    describeState(worker),
    `${formatBytes(load.granted_bytes)} of ${formatBytes(load.limit_bytes)} granted`,
    `tasks: ${load.running_task_count} running, ${load.queued_task_count} queued, ${load.paused_task_count} paused`,
    ...listProblems(worker),
  ].join("; ");
}

/** Links to the current page on another coordinator. */
export const createCoordinatorLink = (node) => createElement("a", { href: `${node.url}/${location.hash}` }, node.id);

function createWorkerTile(worker) {
  const { load } = worker;
  const percent = load ? Math.min(100, (100 * load.granted_bytes) / Math.max(1, load.limit_bytes)) : 0;
  return createElement(
    "a",
    {
      class: `worker ${describeState(worker)} ${load?.paused_task_count > 0 ? "pause" : ""}`,
      href: `#worker/${encodeURIComponent(worker.id)}`,
      title: `${worker.id}: ${describeWorker(worker)}`,
    },
    createShape(
      "svg",
      { viewBox: "0 0 1 100", preserveAspectRatio: "none" },
      createShape("rect", { y: 100 - percent, width: 1, height: percent }),
    ),
  );
}

export function renderNodes(cluster, state) {
  const workers = listNodes(cluster, "worker");
  const exceptional = workers.filter((worker) => describeState(worker) !== "up" || listProblems(worker).length > 0);
  const coordinatorColumns = [
    { title: "Coordinator", render: createCoordinatorLink },
    { title: "State", render: createNodeState },
    { title: "Address", render: (node) => node.url },
    { title: "", render: (node) => node.wait_reason },
  ];
  const workerColumns = [
    { title: "Worker", render: (worker) => createLink("worker", worker.id), getSortKey: (worker) => worker.id },
    { title: "State", render: createNodeState, getSortKey: describeState },
    { title: "", render: (worker) => listProblems(worker).join("; ") },
  ];
  return [
    createSection(
      "workers",
      `Workers: ${workers.filter((worker) => worker.state === "up").length} of ${workers.length} up`,
      createElement("div", { class: "workers" }, ...workers.map(createWorkerTile)),
      createNote(
        "Fill is granted memory; purple has paused tasks; orange drains; red is down. ",
        `Files awaiting repair: ${cluster.under_replicated_file_count ?? "unknown"}.`,
      ),
      ...(exceptional.length
        ? createPagedTable("workers", workerColumns, exceptional, state, { sortTitle: "State" })
        : []),
    ),
    createSection("coordinators", "Coordinators", createTable(coordinatorColumns, listNodes(cluster, "coordinator"))),
  ];
}
