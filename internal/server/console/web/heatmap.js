// A grid of coloured cells. It is one canvas, since tens of thousands of elements would make the page crawl.

import { element } from "./dom.js";

const shades = ["#e9eef4", "#fdf0c2", "#fcd982", "#f9b64e", "#f28a30", "#df5b24", "#b93321", "#801a26"];
const [smallest, largest] = [6, 30];

// shader returns the colour of a value. The scale is logarithmic, over at most three powers of ten.
export function shader(values) {
  const high = values.reduce((a, b) => Math.max(a, b), 0);
  const low = Math.max(values.reduce((a, b) => (b > 0 ? Math.min(a, b) : a), high / 2), high / 1000);
  const shade = (value) => {
    if (!(value > 0)) return shades[0];
    const share = Math.max(Math.log(value / low) / Math.log(high / low), 0);
    return shades[1 + Math.min(Math.floor(share * (shades.length - 1)), shades.length - 2)];
  };
  return { low, high, shade };
}

export function swatches() {
  return shades.slice(1).map((shade) => {
    const swatch = element("i");
    swatch.style.background = shade;
    return swatch;
  });
}

// cellSize returns the side at which so many cells fit about one screen.
export const cellSize = (cells, width) => Math.min(Math.max(Math.floor(Math.sqrt((width * 300) / cells)), smallest), largest);

let cursor = 0; // the cell that the keyboard is on. It outlives each drawing

// heatMap draws items row by row. point and choose get the item under the pointer or the keyboard's cursor; point also gets undefined.
export function heatMap(items, { width, size, colour, chosen, point, choose, label }) {
  const columns = Math.max(Math.floor(width / size), 1);
  const height = Math.ceil(items.length / columns) * size;
  const canvas = element("canvas", { width: width * devicePixelRatio, height: height * devicePixelRatio, tabIndex: 0 });
  Object.assign(canvas.style, { width: `${width}px`, height: `${height}px` });
  const pen = canvas.getContext("2d");
  pen.scale(devicePixelRatio, devicePixelRatio);
  pen.lineWidth = 2;
  const side = size - (size > 12 ? 2 : 1);
  items.forEach((item, i) => {
    const [x, y] = [(i % columns) * size, Math.floor(i / columns) * size];
    pen.fillStyle = colour(item);
    pen.fillRect(x, y, side, side);
    if (chosen(item)) pen.strokeRect(x + 1, y + 1, side - 2, side - 2);
  });

  const itemAt = ({ offsetX, offsetY }) =>
    offsetX < columns * size ? items[Math.floor(offsetY / size) * columns + Math.floor(offsetX / size)] : undefined;
  canvas.onmousemove = (event) => point(itemAt(event));
  canvas.onmouseleave = () => point(undefined);
  canvas.onclick = (event) => itemAt(event) && choose(itemAt(event));

  const mark = element("i", { className: "cursor" });
  function moveTo(at) {
    cursor = Math.min(Math.max(at, 0), items.length - 1);
    Object.assign(mark.style, { left: `${(cursor % columns) * size}px`, top: `${Math.floor(cursor / columns) * size}px`, width: `${side}px`, height: `${side}px` });
    point(items[cursor]);
  }
  canvas.ariaLabel = `Map ${label}. The arrow keys move, and Enter opens a cell.`;
  canvas.onfocus = () => moveTo(cursor);
  canvas.onkeydown = (event) => {
    const step = { ArrowLeft: -1, ArrowRight: 1, ArrowUp: -columns, ArrowDown: columns }[event.key];
    if (event.key === "Enter") choose(items[cursor]);
    if (!step) return;
    event.preventDefault();
    moveTo(cursor + step);
    mark.scrollIntoView({ block: "nearest" });
  };
  return element("div", { className: "map" }, canvas, mark);
}
