// DOM helpers. Values enter the page only as text nodes and attributes, never as markup.

export const getElement = (id) => document.getElementById(id);

export function createElement(tagName, properties, ...children) {
  const element = Object.assign(document.createElement(tagName), properties);
  element.append(...children);
  return element;
}

// Updates the existing nodes in place, which preserves focus, clicks in progress and selections between polls.
export function updateChildren(parent, children) {
  children.forEach((child, index) => {
    const previous = parent.childNodes[index];
    if (!previous) parent.append(child);
    else if (previous.isEqualNode(child)) return;
    else if (child.tagName && child.tagName === previous.tagName) updateElement(previous, child);
    else previous.replaceWith(child);
  });
  while (parent.childNodes.length > children.length) parent.lastChild.remove();
}

function updateElement(element, source) {
  for (const name of element.getAttributeNames()) if (!source.hasAttribute(name)) element.removeAttribute(name);
  for (const { name, value } of source.attributes) element.setAttribute(name, value);
  updateChildren(element, [...source.childNodes]);
}

export const updateText = (id, text) => updateChildren(getElement(id), [new Text(text)]);
