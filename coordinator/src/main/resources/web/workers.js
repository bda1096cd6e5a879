import { createElement, createNote, createSection, formatBytes, formatTime } from "./elements.js";

const CHART = { left: 80, right: 1060, top: 15, bottom: 270, width: 1100, height: 330, tickCount: 4 };

function describeWorker({ state, load }) {
  if (state === "down" || !load) return state;
  return `${formatBytes(load.granted_bytes)} of ${formatBytes(load.pool_bytes)} granted; tasks: ${load.running_task_count} running, ${load.queued_task_count} queued, ${load.paused_task_count} paused`;
}

function createWorkerTile(worker) {
  const tile = createElement("a", {
    className: `worker ${worker.state}`,
    href: `#worker/${encodeURIComponent(worker.id)}`,
    title: `${worker.id}: ${describeWorker(worker)}`,
  });
  tile.classList.toggle("pause", worker.load?.paused_task_count > 0);
  tile.style.setProperty(
    "--granted",
    `${worker.load ? (100 * worker.load.granted_bytes) / worker.load.pool_bytes : 0}%`,
  );
  return tile;
}

export function renderWorkerMap(cluster) {
  const workers = cluster.nodes.filter((node) => node.role === "worker");
  const upCount = workers.filter((worker) => worker.state === "up").length;
  return createSection(
    `Workers: ${upCount} of ${workers.length} up`,
    createElement("div", { className: "workers" }, ...workers.map(createWorkerTile)),
    createNote(
      `Fill is granted memory; purple has paused tasks; red is down. Leader: ${cluster.nodes.find((node) => node.leader)?.id ?? "none"}. Files awaiting repair: ${cluster.under_replicated_file_count}.`,
    ),
  );
}

function createShape(tag, attributes, ...children) {
  const shape = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) shape.setAttribute(name, value);
  shape.append(...children);
  return shape;
}

function createChart(samples) {
  const { left, right, top, bottom, width, height, tickCount } = CHART;
  const startMillis = samples[0].time_millis;
  const spanMillis = Math.max(1, samples.at(-1).time_millis - startMillis);
  const maxBytes = Math.max(1, ...samples.flatMap((sample) => [sample.limit_bytes, sample.predicted_bytes]));
  const computeX = (sample) => left + ((right - left) * (sample.time_millis - startMillis)) / spanMillis;
  const computeY = (bytes) => bottom - ((bottom - top) * bytes) / maxBytes;
  const formatPoints = (field) => samples.map((sample) => `${computeX(sample)},${computeY(sample[field])}`).join(" ");
  const formatMarks = (counter, y) =>
    samples
      .filter((sample, index) => sample[counter] > samples[index - 1]?.[counter])
      .map((sample) => `M${computeX(sample)},${y}v10`)
      .join("");
  const createPath = (className, d) => createShape("path", { class: className, d });
  const axes = Array.from({ length: tickCount + 1 }, (_, index) => index / tickCount).flatMap((fraction) => [
    createPath("grid", `M${left},${computeY(fraction * maxBytes)}H${right}`),
    createShape(
      "text",
      { x: left - 8, y: computeY(fraction * maxBytes) + 4, "text-anchor": "end" },
      formatBytes(fraction * maxBytes),
    ),
    createShape(
      "text",
      { x: left + fraction * (right - left), y: height - 8, "text-anchor": "middle" },
      formatTime(startMillis + fraction * spanMillis),
    ),
  ]);
  return createShape(
    "svg",
    { viewBox: `0 0 ${width} ${height}`, role: "img", "aria-label": "Memory timeline" },
    ...axes,
    createPath("granted", `M${left},${bottom} ${formatPoints("granted_bytes")}V${bottom}`),
    createPath("predicted", `M${formatPoints("predicted_bytes")}`),
    createPath("limit", `M${formatPoints("limit_bytes")}`),
    createPath("spill", formatMarks("spilled_bytes", bottom + 8)),
    createPath("pause", formatMarks("pause_count", bottom + 22)),
  );
}

export function renderWorker(worker, samples) {
  const legend = ["granted", "predicted", "limit", "spill", "pause"].map((name) =>
    createElement("span", { className: name }, `■ ${name}`),
  );
  return createSection(
    `Memory of ${worker.id}`,
    createNote(describeWorker(worker)),
    createElement("div", { className: "legend" }, ...legend),
    samples.length ? createChart(samples) : createNote("No samples yet."),
  );
}
