// Updates a page in place. Nodes that stay keep their focus, selection and typed text, so updates never have to pause.
// Each item with a button has an id, which keeps its nodes from being reused for another item.

/**
 * @param {Node} node
 * @returns {string} Equal for two nodes if one may be updated to the other.
 */
function getKey(node) {
  return node instanceof Element ? `${node.nodeName}#${node.id}` : node.nodeName;
}

/**
 * @param {Node} current
 * @param {Node} latest A node with the same key.
 * @returns {void}
 */
function updateNode(current, latest) {
  if (current instanceof Element && latest instanceof Element) {
    for (const name of new Set([...current.getAttributeNames(), ...latest.getAttributeNames()])) {
      const value = latest.getAttribute(name);
      if (value === null) {
        current.removeAttribute(name);
      } else if (value !== current.getAttribute(name)) {
        current.setAttribute(name, value);
      }
    }
    updateChildren(current, latest);
  } else if (current.nodeValue !== latest.nodeValue) {
    current.nodeValue = latest.nodeValue;
  }
}

/**
 * @param {ChildNode} node
 * @returns {ChildNode | null} The node that followed it.
 */
function removeNode(node) {
  const next = node.nextSibling;
  node.remove();
  return next;
}

/**
 * Makes the children of current equal to those of latest, from which it takes the new ones.
 * @param {Element} current
 * @param {Element} latest
 * @returns {void}
 */
export function updateChildren(current, latest) {
  const latestChildren = [...latest.childNodes];
  const latestKeys = new Set(latestChildren.map(getKey));
  for (const child of [...current.childNodes].filter((node) => !latestKeys.has(getKey(node)))) {
    child.remove();
  }
  let next = current.firstChild;
  for (const child of latestChildren) {
    while (next instanceof Text && !(child instanceof Text)) {
      next = removeNode(next); // The white space that a removed element has left.
    }
    if (next && getKey(next) === getKey(child)) {
      updateNode(next, child);
      next = next.nextSibling;
    } else {
      current.insertBefore(child, next);
    }
  }
  while (next) {
    next = removeNode(next);
  }
}

/**
 * Updates a list whose buttons act without a confirmation, so that no item takes the position of another.
 * An item that has ended stays, disabled, until the list is empty. A new item is added at the end.
 * @param {Element} current
 * @param {Element} latest
 * @returns {void}
 */
export function appendNewItems(current, latest) {
  const latestItems = new Map([...latest.children].filter((item) => item.id).map((item) => [item.id, item]));
  for (const item of [...current.children]) {
    const latestItem = latestItems.get(item.id);
    if (latestItem) {
      updateNode(item, latestItem);
      latestItem.remove();
    } else if (item.id && latestItems.size > 0) {
      item.classList.add("ended");
      item.querySelectorAll("button, input").forEach((control) => control.setAttribute("disabled", ""));
    } else {
      item.remove();
    }
  }
  current.append(...latest.children);
}
