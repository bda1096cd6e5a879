import { createElement, createNote, createSection, createShape, createStateButton } from "./elements.js";
import { formatBytes, formatDateTime, formatTime } from "./formats.js";
import { describeWorker } from "./nodes.js";

const CHART = { left: 80, right: 1030, top: 15, bottom: 270, width: 1100, height: 330, tickCount: 4 };
const PERIODS = { "10 minutes": 10, "1 hour": 60, "12 hours": 720, "2 days": 2880, "7 days": 10080 };
const DAY_MILLIS = 86_400_000;

/** A prediction is clipped at this multiple of the limit, so that the other lines stay readable. */
const MAX_PREDICTION_FACTOR = 1.25;

export const DEFAULT_MINUTES = 10;

/** Divides the samples at the gaps in which the worker was not heard. */
function splitAtGaps(samples) {
  const segments = [];
  for (const sample of samples) {
    if (sample.follows_gap || segments.length === 0) segments.push([]);
    segments.at(-1).push(sample);
  }
  return segments;
}

function createChart(samples, endMillis) {
  const { left, right, top, bottom, width, height, tickCount } = CHART;
  const startMillis = samples[0].time_millis;
  const spanMillis = Math.max(1, Math.max(endMillis, samples.at(-1).time_millis) - startMillis);
  const findMaxBytes = (field) => Math.max(1, ...samples.map((sample) => sample[field]));
  const usedBytes = Math.max(findMaxBytes("limit_bytes"), findMaxBytes("granted_bytes"));
  const maxBytes = Math.max(usedBytes, Math.min(findMaxBytes("predicted_bytes"), MAX_PREDICTION_FACTOR * usedBytes));
  const computeX = (sample) => left + ((right - left) * (sample.time_millis - startMillis)) / spanMillis;
  const computeY = (bytes) => bottom - ((bottom - top) * Math.min(bytes, maxBytes)) / maxBytes;
  const formatPoints = (segment, field) =>
    segment.map((sample) => `${computeX(sample)},${computeY(sample[field])}`).join(" ");
  const segments = splitAtGaps(samples);
  const formatLines = (field) => segments.map((segment) => `M${formatPoints(segment, field)}`).join("");
  const formatArea = (segment) =>
    `M${computeX(segment[0])},${bottom} ${formatPoints(segment, "granted_bytes")}V${bottom}`;
  const formatMarks = (counter, y) =>
    samples
      .filter((sample, index) => sample[counter] > samples[index - 1]?.[counter])
      .map((sample) => `M${computeX(sample)},${y}v10`)
      .join("");
  const createPath = (className, d) => createShape("path", { class: className, d });
  const createLabel = (x, y, anchor, text) => createShape("text", { x, y, "text-anchor": anchor }, text);
  const formatTick = spanMillis > DAY_MILLIS ? formatDateTime : formatTime;
  const axes = Array.from({ length: tickCount + 1 }, (_, index) => index / tickCount).flatMap((fraction) => [
    createPath("grid", `M${left},${computeY(fraction * maxBytes)}H${right}`),
    createLabel(left - 8, computeY(fraction * maxBytes) + 4, "end", formatBytes(fraction * maxBytes)),
    createLabel(
      left + fraction * (right - left),
      height - 8,
      "middle",
      formatTick(startMillis + fraction * spanMillis),
    ),
  ]);
  return createShape(
    "svg",
    { class: "chart", viewBox: `0 0 ${width} ${height}`, role: "img", "aria-label": "Memory timeline" },
    ...axes,
    createPath("granted", segments.map(formatArea).join("")),
    createPath("predicted", formatLines("predicted_bytes")),
    createPath("limit", formatLines("limit_bytes")),
    createPath("spill", formatMarks("spilled_bytes", bottom + 8)),
    createPath("pause", formatMarks("pause_count", bottom + 22)),
  );
}

export function renderWorker(worker, samples, endMillis, state) {
  const legend = ["granted", "predicted", "limit", "spill", "pause"].map((name) =>
    createElement("span", { class: name }, `■ ${name}`),
  );
  const periods = Object.entries(PERIODS).map(([text, minutes]) =>
    createStateButton(text, "minutes", minutes, {
      "aria-pressed": String(minutes === (state.minutes ?? DEFAULT_MINUTES)),
    }),
  );
  return createSection(
    "worker",
    `Memory of ${worker.id}`,
    createNote(describeWorker(worker)),
    createElement("div", { class: "legend" }, ...legend, createElement("span", { class: "periods" }, ...periods)),
    samples.length ? createChart(samples, endMillis) : createNote("No samples in this period."),
  );
}
