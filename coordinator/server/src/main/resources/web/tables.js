import { createElement, createNote, createStateButton } from "./elements.js";

const PAGE_SIZE = 50;

/** Each column has a `title`, a function `render` of a row, and optionally a function `getSortKey`. */
export function createTable(columns, rows, createHeader = (column) => column.title) {
  const createRow = (tag, createCell) =>
    createElement("tr", {}, ...columns.map((column) => createElement(tag, {}, createCell(column))));
  return createElement(
    "table",
    {},
    createRow("th", createHeader),
    ...rows.map((row) => createRow("td", (column) => column.render(row))),
  );
}

/** Returns one page of `rows` and its controls. `state[name]` holds the order and the page. */
export function createPagedTable(name, columns, rows, state, defaultOrder) {
  const view = { ...defaultOrder, page: 0, ...state[name] };
  const { getSortKey } = columns.find((column) => column.title === view.sortTitle);
  const sorted = rows.toSorted((left, right) => {
    const [first, second] = [getSortKey(left), getSortKey(right)];
    return ((first > second) - (first < second)) * (view.isDescending ? -1 : 1);
  });
  const lastPage = Math.max(0, Math.ceil(rows.length / PAGE_SIZE) - 1);
  const page = Math.min(view.page, lastPage);
  const listed = sorted.slice(page * PAGE_SIZE, (page + 1) * PAGE_SIZE);
  const createHeader = ({ title, getSortKey }) => {
    const isSorted = title === view.sortTitle;
    const arrow = view.isDescending ? " ▼" : " ▲";
    const order = { sortTitle: title, isDescending: !(isSorted && view.isDescending) };
    return getSortKey ? createStateButton(title + (isSorted ? arrow : ""), name, order) : title;
  };
  const createPageButton = (text, target) =>
    createStateButton(text, name, { ...view, page: target }, { disabled: (target < 0 || target > lastPage) && "" });
  return [
    createTable(columns, listed, createHeader),
    createNote(
      `${page * PAGE_SIZE + Math.sign(listed.length)} to ${page * PAGE_SIZE + listed.length} of ${rows.length} `,
      lastPage > 0 && createPageButton("Previous", page - 1),
      lastPage > 0 && createPageButton("Next", page + 1),
    ),
  ];
}
