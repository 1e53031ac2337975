// Building and updating elements. A string only ever becomes a text node or an
// attribute's value, so nothing that a worker writes can become markup.

// h("td.number", { title: "…" }, children…) makes an element. Children may be
// nested in arrays, and those that are false, empty or absent are left out.
export function h(selector, ...children) {
  const [tag, ...classes] = selector.split(".");
  const element = document.createElement(tag || "div");
  if (children[0]?.constructor === Object) {
    const { style = {}, tone, ...attributes } = children.shift();
    if (tone) classes.push(tone);
    for (const [name, value] of Object.entries(style)) element.style.setProperty(name, value);
    for (const [name, value] of Object.entries(attributes)) if (value) element.setAttribute(name, value);
  }
  element.classList.add(...classes);
  element.append(...present(children));
  return element;
}

const present = (children) => [children].flat(Infinity).filter((child) => child || child === 0);

// show gives parent these children. It changes only what differs, so a refresh
// disturbs no selection, tooltip or half-typed search.
export function show(parent, children) {
  const wanted = [...h("", children).childNodes];
  wanted.forEach((next, i) => {
    const old = parent.childNodes[i];
    if (!old) parent.append(next);
    else if (old.nodeName !== next.nodeName) old.replaceWith(next);
    else if (!old.isEqualNode(next)) update(old, next);
  });
  while (parent.childNodes.length > wanted.length) parent.lastChild.remove();
}

function update(old, next) {
  if (old.nodeType === Node.TEXT_NODE) {
    old.data = next.data;
    return;
  }
  for (const name of old.getAttributeNames()) if (!next.hasAttribute(name)) old.removeAttribute(name);
  for (const { name, value } of next.attributes) {
    if (name === "style") old.style.cssText = value; // the policy forbids it as an attribute
    else old.setAttribute(name, value);
  }
  show(old, [...next.childNodes]);
}
