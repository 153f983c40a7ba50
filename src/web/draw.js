// Tables and plots. Names come from robots and models, so they only ever enter a page as text.
'use strict';

const byId = (id) => document.getElementById(id);

function build(node, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) node.setAttribute(name, value);
  node.append(...children);
  return node;
}
const html = (tag, attributes, ...children) =>
  build(document.createElement(tag), attributes, children);
const svg = (tag, attributes, ...children) =>
  build(document.createElementNS('http://www.w3.org/2000/svg', tag), attributes, children);

const number = (value, digits = 0) => value === null || value === undefined ? '–' :
  value.toLocaleString('en', { minimumFractionDigits: digits, maximumFractionDigits: digits });
const spaced = (word) => word.replaceAll('_', ' ');
const percent = (share) =>
  share === null || share === undefined ? '–' : `${number(100 * share)}%`;

// Makes the children of `parent` like `wanted`, and touches nothing that is alike already. So a
// refresh loses no click, focus or selection. A child with a data-key keeps its node as it moves.
function patch(parent, ...wanted) {
  const nodes = wanted.map((node) => node instanceof Node ? node : new Text(node));
  const keyOf = (node, place) => `${node.nodeName} ${node.dataset?.key ?? `#${place}`}`;
  const old = new Map([...parent.childNodes].map((node, place) => [keyOf(node, place), node]));
  const kept = nodes.map((node, place) => {
    const twin = old.get(keyOf(node, place));
    if (twin === undefined) return node;
    old.delete(keyOf(node, place));
    if (!twin.isEqualNode(node)) patchNode(twin, node);
    return twin;
  });
  for (const node of old.values()) node.remove();
  let next = parent.firstChild;
  for (const node of kept) {
    // Moving a node would take its focus, so the others move around it.
    if (node === next || (node.parentNode === parent && node.contains(document.activeElement))) {
      next = node.nextSibling;
    } else {
      parent.insertBefore(node, next);
    }
  }
}

function patchNode(node, wanted) {
  if (node instanceof Text) {
    let same = 0;
    while (node.data[same] === wanted.data[same]) ++same;
    return node.replaceData(same, node.length, wanted.data.slice(same));
  }
  for (const name of node.getAttributeNames()) {
    // The reader opens and closes a <details>.
    if (!wanted.hasAttribute(name) && name !== 'open') node.removeAttribute(name);
  }
  for (const { name, value } of wanted.attributes) node.setAttribute(name, value);
  patch(node, ...wanted.childNodes);
}

// A cell is text or a node.
function showTable(id, header, rows) {
  const row = (tag, cells) => html('tr', {}, ...cells.map((cell) => html(tag, {}, cell)));
  patch(byId(id), rows.length === 0 ? html('p', { class: 'soft' }, 'None.') :
    html('table', {}, row('th', header), ...rows.map((cells) => row('td', cells))));
}

function showRefusals(id, counts) {
  const rows = Object.entries(counts).sort((a, b) => b[1] - a[1]);
  showTable(id, ['Reason', 'plans'],
    rows.map(([reason, count]) => [spaced(reason), number(count)]));
}

// The least of 1, 2 or 5 times a power of ten that is at least `size`.
function roundStep(size) {
  const power = 10 ** Math.floor(Math.log10(size));
  return power * [1, 2, 5, 10].find((factor) => factor * power >= size * 0.999);
}

function multiples(step, from, to) {
  const first = Math.ceil(from / step);
  return Array.from({ length: Math.floor(to / step + 1e-9) - first + 1 },
    (_, i) => Number(((first + i) * step).toPrecision(12)));
}

// An empty plot over the seconds `from` to `to`, and the function that places a time on it.
function timeAxis(id, { from, to, height, left = 48 }) {
  const width = byId(id).clientWidth;
  const x = (t) => left + (width - left - 14) * Math.min(Math.max((t - from) / (to - from), 0), 1);
  const plot = svg('svg', { height, role: 'img', 'aria-label': byId(id).dataset.label });
  for (const t of multiples(roundStep((to - from) * 80 / Math.max(width, 80)), from, to)) {
    plot.append(svg('text', { x: x(t), y: height - 2, 'text-anchor': 'middle' }, `${t} s`));
  }
  byId(id).replaceChildren(plot);
  return { plot, x };
}

const LABEL_ROW = 14;

// Gives each band's label a row in which it starts over its own band and touches no other label.
// Returns the number of rows.
function placeLabels(plot, x, bands) {
  const ends = [];
  for (const band of bands.filter(({ label }) => label).sort((a, b) => a.from - b.from)) {
    const text = svg('text', { class: band.kind === 'fault' ? 'bad' : '' }, band.label);
    plot.append(text);
    const width = text.getComputedTextLength();
    // At the right edge, it ends over its band's start.
    const left = x(band.from) + 3 + width > plot.clientWidth ? x(band.from) - 3 - width :
      x(band.from) + 3;
    const free = ends.findIndex((end) => end + 6 < left);
    const row = free < 0 ? ends.length : free;
    ends[row] = left + width;
    build(text, { x: left, y: LABEL_ROW * row + 11 }, []);
    band.top = LABEL_ROW * row + 1;
  }
  return ends.length;
}

// Each series is a list of [time, value]; a null value breaks its line. Each band is
// { from, to, kind, title }, and may have a short label.
function showPlot(id, { series, from, to, top, format = String, bands = [], height = 120 }) {
  const trial = timeAxis(id, { from, to, height });
  const roof = 8 + LABEL_ROW * placeLabels(trial.plot, trial.x, bands);
  const { plot, x } = timeAxis(id, { from, to, height: height + roof - 8 });
  placeLabels(plot, x, bands);
  const highest = top ?? (series.flat().reduce((most, [, v]) => Math.max(most, v), 0) || 1);
  const step = roundStep(highest / 3);
  const ceiling = Math.ceil(highest / step) * step;
  const floor = height + roof - 26;
  const y = (value) => floor - (floor - roof) * Math.max(value, 0) / ceiling;

  for (const band of bands) {
    const [left, right] = [x(band.from), x(band.to)];
    plot.append(svg('rect',
      { class: band.kind, x: left, width: right - left, y: roof, height: floor - roof },
      svg('title', {}, band.title)));
    if (band.kind !== 'fault') continue;
    plot.append(svg('line',
      { class: 'onset', x1: left, x2: left, y1: band.top ?? roof, y2: floor }));
  }
  for (const value of multiples(step, 0, ceiling)) {
    plot.append(svg('line', { class: 'grid', x1: x(from), x2: x(to), y1: y(value), y2: y(value) }),
      svg('text', { x: x(from) - 6, y: y(value) + 4, 'text-anchor': 'end' }, format(value)));
  }
  series.forEach((points, index) => {
    const d = points.map(([t, value], i) => value === null ? '' :
      `${i === 0 || points[i - 1][1] === null ? 'M' : 'L'}` +
      `${x(t).toFixed(1)},${y(value).toFixed(1)}`);
    plot.append(svg('path', { class: index === 0 ? 'series' : 'series second', d: d.join('') }));
  });
}
