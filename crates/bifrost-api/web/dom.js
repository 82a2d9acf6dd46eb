// Element construction. A string child always becomes a text node, never markup.

/** @param {Child} child @returns {(Node | string)[]} */
function flattenChildren(child) {
  if (Array.isArray(child)) return child.flatMap(flattenChildren);
  if (child === false || child === null || child === undefined) return [];
  return [child instanceof Node ? child : String(child)];
}

/** @param {Element} element @param {Child[]} children */
export function setChildren(element, ...children) {
  element.replaceChildren(...flattenChildren(children));
}

/** @template {Element} T @param {T} element @param {Attributes} attributes @param {Child[]} children */
function fillElement(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) {
    if (typeof value === "function") element.addEventListener(name.replace(/^on/, ""), value);
    else if (value === true) element.setAttribute(name, "");
    else if (value !== false && value !== null && value !== undefined) element.setAttribute(name, String(value));
  }
  setChildren(element, children);
  return element;
}

/**
 * Creates an HTML element; `h` is the conventional name. A function attribute is an event listener.
 * @template {keyof HTMLElementTagNameMap} Tag
 * @param {Tag} tag @param {Attributes} attributes @param {Child[]} children
 */
export function h(tag, attributes = {}, ...children) {
  return fillElement(document.createElement(tag), attributes, children);
}

/** @param {string} tag @param {Attributes} attributes @param {Child[]} children */
export function createSvgElement(tag, attributes = {}, ...children) {
  return fillElement(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);
}

/** Returns an element of index.html. @param {string} id */
export function getElement(id) {
  return /** @type {HTMLElement} */ (document.getElementById(id));
}

/**
 * Like `setChildren`, but leaves equal content alone, and keeps the keyboard focus on its control.
 * @param {HTMLElement} element @param {Child} children
 */
export function updateChildren(element, children) {
  const next = /** @type {HTMLElement} */ (element.cloneNode());
  setChildren(next, children);
  if (next.isEqualNode(element)) return;
  const focused = element.contains(document.activeElement) ? document.activeElement : null;
  const getKey = (/** @type {Element} */ control) =>
    [
      control.closest("[data-key]")?.getAttribute("data-key"),
      control.getAttribute("href") ?? control.textContent,
    ].join();
  const focusedKey = focused && getKey(focused);
  element.replaceChildren(...next.childNodes);
  if (focused) {
    const controls = /** @type {HTMLElement[]} */ ([...element.querySelectorAll("a, button")]);
    (controls.find((control) => getKey(control) === focusedKey) ?? element).focus({ preventScroll: true });
  }
}
