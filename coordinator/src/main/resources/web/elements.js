// DOM construction. Strings become text nodes, so names and SQL are never parsed as markup.

export function createElement(tag, properties, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children);
  return element;
}

export function createSection(title, ...children) {
  return createElement("section", {}, createElement("h2", {}, title), ...children);
}

export function createNote(text) {
  return createElement("p", { className: "note" }, text);
}

export function createTable(headers, rows) {
  const createRow = (tag, cells) => createElement("tr", {}, ...cells.map((cell) => createElement(tag, {}, cell)));
  return createElement("table", {}, createRow("th", headers), ...rows.map((row) => createRow("td", row)));
}

export function formatBytes(bytes) {
  const exponent = Math.floor(Math.log2(Math.max(bytes, 1)) / 10);
  return `${(bytes / 1024 ** exponent).toFixed(exponent ? 1 : 0)} ${["B", "KB", "MB", "GB", "TB", "PB"][exponent]}`;
}

export function formatTime(epochMillis) {
  return new Date(epochMillis).toLocaleTimeString();
}
