// Views build fresh elements with h and svg, and show puts them on the page.
// Text only ever becomes text nodes, so nothing that a user named is markup.

export const h = (tag, attributes, ...children) => fill(document.createElement(tag), attributes, children);

export const svg = (tag, attributes, ...children) =>
  fill(document.createElementNS('http://www.w3.org/2000/svg', tag), attributes, children);

function fill(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) {
    if (value !== undefined && value !== false) set(element, name, value);
  }
  element.append(...children.flat(2).filter(Boolean));
  return element;
}

// The content security policy refuses a style attribute, but not the style object.
function set(element, name, value) {
  if (name === 'style') element.style.cssText = value;
  else element.setAttribute(name, value);
}

// show changes only what differs, so that scrolling, focus and selected text last.
export function show(id, ...children) {
  morphChildren(document.getElementById(id), h('div', {}, ...children));
}

function morphChildren(old, fresh) {
  const wanted = [...fresh.childNodes];
  while (old.childNodes.length > wanted.length) old.lastChild.remove();
  wanted.forEach((node, i) => {
    const there = old.childNodes[i];
    if (!there) old.append(node);
    else if (there.nodeName !== node.nodeName) there.replaceWith(node);
    else if (!there.isEqualNode(node)) morph(there, node);
  });
}

function morph(old, fresh) {
  if (old.nodeType === Node.TEXT_NODE) {
    old.data = fresh.data;
    return;
  }
  for (const name of old.getAttributeNames()) {
    if (!fresh.hasAttribute(name) && name !== 'open') old.removeAttribute(name);
  }
  for (const {name, value} of fresh.attributes) {
    if (old.getAttribute(name) !== value) set(old, name, value);
  }
  morphChildren(old, fresh);
}

export const meter = (share, style = '') =>
  h('span', {class: 'meter'}, h('i', {style: `width:${100 * Math.min(1, share || 0)}%;${style}`}));

export const table = (heads, rows) =>
  h('table', {}, h('thead', {}, h('tr', {}, heads.map(text => h('th', {}, text)))),
    h('tbody', {}, rows.map(cells => h('tr', {}, cells.map(cell => h('td', {}, cell))))));

export const legend = entries =>
  h('p', {class: 'legend'}, entries.map(([kind, text]) => h('span', {}, h('i', {class: kind}), text)));

// withCode shows what a message has between backticks as code.
export const withCode = text => text.split(/`([^`]*)`/).map((part, i) => (i % 2 ? h('code', {}, part) : part));
