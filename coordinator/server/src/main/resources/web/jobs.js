import { createBar, createCancelButton, createElement, createLink, createNote, createSection } from "./elements.js";
import { formatBytes, formatDuration } from "./formats.js";
import { createPagedTable, createTable } from "./tables.js";

const STATE_ORDER = ["running", "failed", "refused", "queued", "skipped", "cancelled", "committed"];

const isActive = (job) => job.state === "running" || job.state === "queued";

const createWrappingText = (content) => createElement("span", { class: "text" }, content);

export const createJobLink = (job) => createWrappingText(createLink("job", job.id, job.name));

export const createState = (state, text = state) => createElement("span", { class: state }, text);

const createNumberColumn = (title, field, format) => ({
  title,
  render: (job) => format(job[field]),
  getSortKey: (job) => job[field],
});

const JOB_COLUMNS = [
  { title: "Job", render: createJobLink, getSortKey: (job) => job.name },
  { title: "State", render: (job) => createState(job.state), getSortKey: (job) => STATE_ORDER.indexOf(job.state) },
  { title: "User", render: (job) => job.user, getSortKey: (job) => job.user },
  { title: "Progress", render: (job) => (isActive(job) ? createBar(job.progress, job.state) : "") },
  createNumberColumn("Queued", "queued_seconds", formatDuration),
  createNumberColumn("Duration", "seconds", formatDuration),
  createNumberColumn("CPU", "cpu_seconds", formatDuration),
  createNumberColumn("Tasks", "started_task_count", String),
  createNumberColumn("Spilled", "spilled_bytes", formatBytes),
  { title: "Wait reason or error", render: (job) => createWrappingText(job.error ?? job.wait_reason) },
];

export function renderJobList(jobs, state) {
  const filter = (state.filter ?? "").toLowerCase();
  const matches = jobs.filter((job) =>
    `${job.name} ${job.run_id} ${job.state} ${job.user}`.toLowerCase().includes(filter),
  );
  const label = "Filter by name, run, state or user";
  return createSection(
    "jobs",
    "Jobs",
    createElement("input", {
      id: "filter",
      type: "search",
      value: state.filter,
      placeholder: label,
      "aria-label": label,
    }),
    ...createPagedTable("jobs", JOB_COLUMNS, matches, state, { sortTitle: "State" }),
  );
}

const STAGE_COLUMNS = [
  { title: "Elapsed", render: (stage) => formatDuration(stage.activity.elapsed_seconds) },
  { title: "Finished tasks", render: (stage) => `${stage.finished_task_count} / ${stage.task_count}` },
  { title: "Running", render: (stage) => stage.running_task_count },
  { title: "Output rows", render: (stage) => stage.output_rows.toLocaleString() },
  { title: "Output", render: (stage) => formatBytes(stage.output_bytes) },
  { title: "CPU", render: (stage) => formatDuration(stage.cpu_seconds) },
  {
    title: "Skew (max / mean time)",
    render: (stage) =>
      stage.mean_task_seconds > 0 ? `${(stage.max_task_seconds / stage.mean_task_seconds).toFixed(1)}x` : "",
  },
  { title: "Peak need of a task", render: (stage) => formatBytes(stage.peak_task_bytes) },
  { title: "Spilled", render: (stage) => formatBytes(stage.spilled_bytes) },
  { title: "Pauses", render: (stage) => stage.pause_count },
];

function describeSlowestTask(task) {
  const usage = task.usage
    ? `; CPU ${formatDuration(task.usage.cpu_seconds)}, ${formatBytes(task.usage.granted_bytes)} granted, ${formatBytes(task.usage.spilled_bytes)} spilled`
    : "";
  return createNote(
    `Slowest running task: ${task.index} on `,
    createLink("worker", task.worker_id),
    ` for ${formatDuration(task.seconds)}; input ${formatBytes(task.input_bytes)} (mean ${formatBytes(task.mean_input_bytes)})${usage}`,
  );
}

function describeHotKey({ id, activity: { hot_key: key } }) {
  return (
    key &&
    createNote(`Hot key from stage ${id}: ${key.text}, in about ${Math.round(100 * key.row_fraction)}% of the rows`)
  );
}

function renderStage(stage, stages) {
  const task = stage.activity.slowest_task;
  return createSection(
    `stage-${stage.id}`,
    `Stage ${stage.id}`,
    createTable(STAGE_COLUMNS, [stage]),
    createElement(
      "div",
      {},
      task && describeSlowestTask(task),
      ...stages.filter((input) => stage.input_stage_ids.includes(input.id)).map(describeHotKey),
      ...Object.entries(stage.wait_reasons).map(([reason, count]) => createNote(`${count} tasks wait: ${reason}`)),
    ),
    createElement("pre", {}, stage.plan),
  );
}

export function renderJob({ status, sql, inputs, outputs, stages }) {
  return [
    createSection(
      "job",
      status.name,
      createTable(JOB_COLUMNS, [status]),
      createElement("pre", {}, sql.trim()),
      ...Object.entries({ "Depends on": inputs, Writes: outputs })
        .filter(([, names]) => names.length > 0)
        .map(([title, names]) => createNote(`${title}: ${names.join(", ")}`)),
      createNote(
        `Job ${status.id} of run `,
        createLink("run", status.run_id),
        isActive(status) && createCancelButton(`Cancel job ${status.id}`, `jobs/${status.id}`),
      ),
    ),
    ...stages.map((stage) => renderStage(stage, stages)),
  ];
}
