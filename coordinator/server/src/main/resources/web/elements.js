// DOM construction. Strings become text nodes, so names and SQL are never parsed as markup.

/** Attributes whose value is null or false are omitted, and so are such children. */
export function createElement(tag, attributes, ...children) {
  return fillElement(document.createElement(tag), attributes, children);
}

export function createShape(tag, attributes, ...children) {
  return fillElement(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);
}

function fillElement(element, attributes, children) {
  const isPresent = (value) => value != null && value !== false;
  for (const [name, value] of Object.entries(attributes)) {
    if (isPresent(value)) element.setAttribute(name, value);
  }
  element.append(...children.filter(isPresent));
  return element;
}

/**
 * Makes the children of `parent` equal to `nodes` by editing them in place, which keeps the focus, scroll
 * positions, typed text and selections. An element is replaced if its tag or its `data-key` differs.
 */
export function patchChildren(parent, nodes) {
  nodes.forEach((node, index) => {
    const current = parent.childNodes[index];
    if (!current) parent.append(node);
    else if (current.nodeName !== node.nodeName || current.dataset?.key !== node.dataset?.key)
      current.replaceWith(node);
    else if (node instanceof Element) patchElement(current, node);
    else if (current.data !== node.data) current.data = node.data;
  });
  while (parent.childNodes.length > nodes.length) parent.lastChild.remove();
}

function patchElement(current, element) {
  for (const name of current.getAttributeNames()) {
    if (!element.hasAttribute(name)) current.removeAttribute(name);
  }
  for (const { name, value } of element.attributes) {
    if (current.getAttribute(name) !== value) current.setAttribute(name, value);
  }
  patchChildren(current, [...element.childNodes]);
}

export function createSection(key, title, ...children) {
  return createElement("section", { "data-key": key }, createElement("h2", {}, title), ...children);
}

export function createNote(...children) {
  return createElement("p", { class: "note" }, ...children);
}

export function createLink(kind, id, text = id) {
  const href = `#${kind}/${encodeURIComponent(id)}`;
  // With a key, a refresh cannot point a focused link at another job.
  return createElement("a", { href, "data-key": href }, text);
}

/** A button that sets one key of the view's state to `value`. */
export function createStateButton(text, key, value, attributes = {}) {
  return createElement("button", { "data-state": key, "data-value": JSON.stringify(value), ...attributes }, text);
}

/** A button that sends DELETE to `path` once the user has confirmed `text`. */
export function createCancelButton(text, path) {
  return createElement("button", { class: "cancel", "data-key": path, "data-cancel": path }, text);
}

export function createBar(fraction, state) {
  return createElement("progress", { class: state, value: fraction, "aria-label": state });
}
