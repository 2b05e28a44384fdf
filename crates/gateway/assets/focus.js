// Makes each element with `data-button-group` one Tab stop, within which the arrow keys move the focus.

const GROUP_SELECTOR = "[data-button-group]";
const KEY_OFFSETS = { ArrowLeft: -1, ArrowUp: -1, ArrowRight: 1, ArrowDown: 1, Home: -Infinity, End: Infinity };

const listButtons = (group) => [...group.querySelectorAll("button")];

// Must follow every change of a group's buttons.
export function updateTabStops() {
  for (const buttons of [...document.querySelectorAll(GROUP_SELECTOR)].map(listButtons)) {
    const activeIndex = Math.max(buttons.indexOf(document.activeElement), 0);
    buttons.forEach((button, index) => (button.tabIndex = index === activeIndex ? 0 : -1));
  }
}

document.addEventListener("focusin", updateTabStops);

document.addEventListener("keydown", (event) => {
  const group = event.target.closest(GROUP_SELECTOR);
  const offset = KEY_OFFSETS[event.key];
  if (!group || !offset || event.altKey || event.metaKey) return;
  event.preventDefault();
  const buttons = listButtons(group);
  buttons[Math.min(Math.max(buttons.indexOf(event.target) + offset, 0), buttons.length - 1)].focus();
});
