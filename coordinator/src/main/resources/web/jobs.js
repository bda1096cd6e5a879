import { createElement, createNote, createSection, createTable, formatBytes, formatTime } from "./elements.js";

const MAX_LISTED_JOBS = 200;
const MAX_LISTED_RUNS = 5;
const STATE_ORDER = ["running", "failed", "refused", "queued", "skipped", "cancelled", "committed"];

const isActive = (job) => job.state === "running" || job.state === "queued";

function createRunRow(jobs) {
  const progress = jobs.reduce((sum, job) => sum + (isActive(job) ? job.progress : 1), 0) / jobs.length;
  const startMillis = jobs[0].submitted_at_millis;
  const estimate = progress > 0 ? formatTime(startMillis + (Date.now() - startMillis) / progress) : "unknown";
  const counts = [...Map.groupBy(jobs, (job) => job.state)].map(([state, group]) => `${group.length} ${state}`);
  return [
    jobs[0].run_id,
    formatTime(startMillis),
    createElement("progress", { value: progress }),
    counts.join(", "),
    jobs.some(isActive) ? estimate : "finished",
  ];
}

export function renderRuns(jobs) {
  const runs = [...Map.groupBy(jobs, (job) => job.run_id).values()];
  runs.sort((left, right) => right.some(isActive) - left.some(isActive));
  return createSection(
    "Runs",
    createTable(
      ["Run", "Submitted", "Progress", "Jobs", "Estimated finish"],
      runs.slice(0, MAX_LISTED_RUNS).map(createRunRow),
    ),
  );
}

function createJobTable(jobs) {
  return createTable(
    ["Job", "State", "Progress", "Seconds", "Tasks", "Spilled", "Wait reason or error"],
    jobs.map((job) => [
      createElement("a", { href: `#job/${encodeURIComponent(job.id)}` }, job.name),
      createElement("span", { className: job.state }, job.state),
      createElement("progress", { value: job.progress }),
      job.seconds.toFixed(1),
      job.started_task_count,
      formatBytes(job.spilled_bytes),
      job.error ?? job.wait_reason ?? "",
    ]),
  );
}

export function renderJobList(jobs, filter) {
  const matches = jobs.filter((job) =>
    `${job.name} ${job.run_id} ${job.state}`.toLowerCase().includes(filter.toLowerCase()),
  );
  matches.sort((left, right) => STATE_ORDER.indexOf(left.state) - STATE_ORDER.indexOf(right.state));
  const listed = matches.slice(0, MAX_LISTED_JOBS);
  return [createJobTable(listed), createNote(`${listed.length} of ${matches.length} jobs`)];
}

function renderStage(stage) {
  const skew = stage.mean_task_seconds > 0 ? `${(stage.max_task_seconds / stage.mean_task_seconds).toFixed(1)}x` : "";
  return createSection(
    `Stage ${stage.id}`,
    createTable(
      [
        "Finished tasks",
        "Running",
        "Output rows",
        "Output",
        "CPU seconds",
        "Skew (max / mean time)",
        "Task peak",
        "Spilled",
        "Pauses",
      ],
      [
        [
          `${stage.finished_task_count} / ${stage.task_count}`,
          stage.running_task_count,
          stage.output_rows.toLocaleString(),
          formatBytes(stage.output_bytes),
          stage.cpu_seconds.toFixed(1),
          skew,
          formatBytes(stage.peak_task_bytes),
          formatBytes(stage.spilled_bytes),
          stage.pause_count,
        ],
      ],
    ),
    ...Object.entries(stage.wait_reasons).map(([reason, count]) => createNote(`${count} tasks wait: ${reason}`)),
    createElement("pre", {}, stage.plan),
  );
}

export function renderJob(job) {
  return [
    createSection(job.status.name, createJobTable([job.status]), createElement("pre", {}, job.sql)),
    ...job.stages.map(renderStage),
  ];
}
