import {
  createBar,
  createCancelButton,
  createElement,
  createLink,
  createNote,
  createSection,
  createStateButton,
} from "./elements.js";
import { formatBytes, formatDateTime, formatDuration, formatDurationChange, formatTime } from "./formats.js";
import { createJobLink, createState, renderJobList } from "./jobs.js";
import { createPagedTable, createTable } from "./tables.js";

export const RUNS_PER_PAGE = 15;

function renderOutcome(run) {
  const counts = Object.entries(run.job_counts).map(([state, count]) => createState(state, `${count} ${state}`));
  return createElement("span", { class: "counts" }, ...counts);
}

function renderFinish(run) {
  if (run.finished) return formatTime(run.submitted_at_millis + 1000 * run.seconds);
  if (run.remaining_seconds === null) return "no estimate yet";
  const totalSeconds = run.seconds + run.remaining_seconds;
  return createElement(
    "span",
    {},
    createBar(run.seconds / totalSeconds, "running"),
    ` about ${formatTime(run.submitted_at_millis + 1000 * totalSeconds)}, in ${formatDuration(run.remaining_seconds)}`,
  );
}

const RUN_COLUMNS = [
  {
    title: "Run",
    render: (run) => createLink("run", run.id, run.attempt > 1 ? `${run.id} (attempt ${run.attempt})` : run.id),
  },
  { title: "Queue", render: (run) => run.queue },
  { title: "User", render: (run) => run.user },
  { title: "Submitted", render: (run) => formatDateTime(run.submitted_at_millis) },
  { title: "Duration", render: (run) => formatDuration(run.seconds) },
  { title: "CPU", render: (run) => formatDuration(run.cpu_seconds) },
  { title: "Spilled", render: (run) => formatBytes(run.spilled_bytes) },
  { title: "Jobs", render: renderOutcome },
  { title: "Finish", render: renderFinish },
];

export function renderRunList(runs, state) {
  return createSection(
    "runs",
    "Runs",
    createTable(RUN_COLUMNS, runs),
    createNote(
      state.runsBeforeMillis && createStateButton("Newest", "runsBeforeMillis", null),
      runs.length >= RUNS_PER_PAGE && createStateButton("Older", "runsBeforeMillis", runs.at(-1).submitted_at_millis),
    ),
  );
}

export function renderQueues(queues) {
  const columns = [
    { title: "Queue", render: (queue) => queue.name },
    { title: "Weight", render: (queue) => queue.weight },
    { title: "Max cores", render: (queue) => queue.max_core_count || "" },
    { title: "Running jobs", render: (queue) => queue.running_job_count },
    { title: "Queued jobs", render: (queue) => queue.queued_job_count },
  ];
  const section = createSection("queues", "Queues", createTable(columns, queues));
  section.hidden = queues.every((queue) => queue.name === "default" && !queue.max_core_count);
  return section;
}

function renderCriticalPath(path, run, state) {
  const getSubmissionSeconds = (job) => (job.submitted_at_millis - run.submitted_at_millis) / 1000;
  const getStartSeconds = (job) => getSubmissionSeconds(job) + job.queued_seconds;
  const steps = path.map((job, index) => {
    const readySeconds = index > 0 ? getStartSeconds(path[index - 1]) + path[index - 1].seconds : 0;
    return { job, waitSeconds: Math.max(0, getStartSeconds(job) - Math.max(readySeconds, getSubmissionSeconds(job))) };
  });
  const columns = [
    { title: "Job", render: ({ job }) => createJobLink(job) },
    {
      title: "Starts after",
      render: ({ job }) => formatDuration(getStartSeconds(job)),
      getSortKey: ({ job }) => getStartSeconds(job),
    },
    { title: "Waited while ready", render: ({ waitSeconds }) => formatDuration(waitSeconds) },
    { title: "Duration", render: ({ job }) => formatDuration(job.seconds), getSortKey: ({ job }) => job.seconds },
    { title: "With unlimited cores", render: ({ job }) => formatDuration(job.minimum_seconds) },
  ];
  return createSection(
    "path",
    "Critical path",
    ...createPagedTable("path", columns, steps, state, { sortTitle: "Starts after" }),
  );
}

function describeChange({ current, previous }) {
  if (!previous) return "new";
  if (!current) return "removed";
  return current.state === previous.state ? "" : createState(current.state, `${previous.state} → ${current.state}`);
}

function createChangeColumn(title, field, format, formatChange) {
  const computeChange = ({ current, previous }) => (current?.[field] ?? 0) - (previous?.[field] ?? 0);
  const formatJob = (job) => (job ? format(job[field]) : "none");
  return {
    title,
    render: (change) =>
      `${formatJob(change.previous)} → ${formatJob(change.current)}${formatChange ? ` (${formatChange(computeChange(change))})` : ""}`,
    getSortKey: computeChange,
  };
}

const CHANGE_COLUMNS = [
  { title: "Job", render: ({ current, previous }) => createJobLink(current ?? previous) },
  { title: "Change", render: describeChange, getSortKey: (change) => describeChange(change) !== "" },
  createChangeColumn("Duration", "seconds", formatDuration, formatDurationChange),
  createChangeColumn("CPU", "cpu_seconds", formatDuration, formatDurationChange),
  createChangeColumn("Spilled", "spilled_bytes", formatBytes),
];

function renderChanges({ previous, changes }, state) {
  // An unfinished job has no duration to compare yet.
  const ended = changes.filter(({ current }) => !["running", "queued"].includes(current?.state));
  return createSection(
    "changes",
    "Changes since the previous run",
    ...(previous
      ? [
          createTable(RUN_COLUMNS, [previous]),
          ...createPagedTable("changes", CHANGE_COLUMNS, ended, state, { sortTitle: "Duration", isDescending: true }),
        ]
      : [createNote("No earlier run has similar jobs.")]),
  );
}

export function renderRun(analysis, state) {
  const { summary } = analysis;
  return [
    createSection(
      "run",
      `Run ${summary.id}`,
      createTable(RUN_COLUMNS, [summary]),
      !summary.finished &&
        createNote(createCancelButton(`Cancel run ${summary.id}`, `runs/${encodeURIComponent(summary.id)}`)),
    ),
    renderCriticalPath(analysis.critical_path, summary, state),
    renderChanges(analysis, state),
    renderJobList(analysis.jobs, state),
  ];
}
