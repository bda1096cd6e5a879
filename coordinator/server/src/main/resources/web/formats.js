export function formatBytes(bytes) {
  const exponent = Math.floor(Math.log2(Math.max(bytes, 1)) / 10);
  return `${(bytes / 1024 ** exponent).toFixed(exponent ? 1 : 0)} ${["B", "KB", "MB", "GB", "TB", "PB"][exponent]}`;
}

export function formatDuration(seconds) {
  if (seconds < 60) return `${seconds.toFixed(1)} s`;
  if (seconds < 3600) return `${Math.floor(seconds / 60)} min ${Math.floor(seconds % 60)} s`;
  return `${Math.floor(seconds / 3600)} h ${Math.floor((seconds % 3600) / 60)} min`;
}

export function formatDurationChange(seconds) {
  return `${seconds < 0 ? "−" : "+"}${formatDuration(Math.abs(seconds))}`;
}

// The Swedish locale writes ISO dates and 24-hour times.
export function formatTime(epochMillis) {
  return new Date(epochMillis).toLocaleTimeString("sv");
}

export function formatDateTime(epochMillis) {
  return new Date(epochMillis).toLocaleString("sv");
}
