// The floor, on a canvas. Robots report once a second, and glide to each new place.
'use strict';

// In the order of the numbers in fleet.json.
const STATES = ['parked', 'waiting', 'driving', 'braking', 'halted', 'unheard'];
const GLIDE_MS = 1000;
const ARROWS_UP_TO = 1500;  // More robots than this in view are drawn as dots.

class Floor {
  constructor(canvas, onPick) {
    this.canvas = canvas;
    this.robots = { name: [], x: [], y: [], yaw: [], state: [] };
    this.from = { x: [], y: [] };
    this.since = 0;
    this.view = { x: 0, y: 0, scale: 1 };  // The centre in metres, and pixels to a metre.
    this.fits = true;
    this.picked = null;
    this.frame = null;

    let dragged = 0;
    canvas.onpointerdown = (event) => { dragged = 0; canvas.setPointerCapture(event.pointerId); };
    canvas.onpointermove = (event) => {
      if (event.buttons === 0) return;
      dragged += Math.hypot(event.movementX, event.movementY);
      if (dragged > 4) this.pan(event.movementX, event.movementY);
    };
    canvas.onclick = (event) => { if (dragged <= 4) onPick(this.nearest(event)); };
    canvas.ondblclick = () => { this.fits = true; this.fit(); };
    canvas.onwheel = (event) => {
      event.preventDefault();
      const dx = event.offsetX - canvas.clientWidth / 2;
      const dy = event.offsetY - canvas.clientHeight / 2;
      this.pan(-dx, -dy);
      this.view.scale *= event.deltaY < 0 ? 1.25 : 0.8;
      this.pan(dx, dy);
    };
  }

  pan(dx, dy) {
    this.fits = false;
    this.view.x -= dx / this.view.scale;
    this.view.y += dy / this.view.scale;
    this.redraw();
  }

  show(robots) {
    const places = new Map(this.robots.name.map((name, i) => [name, i]));
    const glided = this.glided();
    const start = (axis) => robots.name.map((name, i) =>
      places.has(name) ? this.at(axis, places.get(name), glided) : robots[axis][i]);
    this.from = { x: start('x'), y: start('y') };
    this.robots = robots;
    this.since = performance.now();
    if (this.fits) this.fit();
    this.redraw();
  }

  glided() { return Math.min((performance.now() - this.since) / GLIDE_MS, 1); }

  at(axis, i, glided) {
    return this.from[axis][i] + (this.robots[axis][i] - this.from[axis][i]) * glided;
  }

  // The frame moves in whole steps, so that it does not follow every robot at its edge.
  fit() {
    if (this.robots.name.length === 0) return;
    const [[x, width], [y, height]] = [this.robots.x, this.robots.y].map((values) => {
      const low = values.reduce((a, b) => Math.min(a, b)) - 1;
      const high = values.reduce((a, b) => Math.max(a, b)) + 1;
      const step = roundStep((high - low) / 20);
      const [first, last] = [Math.floor(low / step) * step, Math.ceil(high / step) * step];
      return [(first + last) / 2, last - first];
    });
    const scale = Math.min(this.canvas.clientWidth / width, this.canvas.clientHeight / height);
    this.view = { x, y, scale };
    this.redraw();
  }

  // Where each robot is on the canvas now.
  pixels() {
    const { view, canvas: { clientWidth, clientHeight } } = this;
    const glided = this.glided();
    return {
      x: this.robots.x.map((_, i) => clientWidth / 2 + (this.at('x', i, glided) - view.x) * view.scale),
      y: this.robots.y.map((_, i) => clientHeight / 2 - (this.at('y', i, glided) - view.y) * view.scale),
    };
  }

  nearest({ offsetX, offsetY }) {
    const { x, y } = this.pixels();
    let [best, least] = [null, 20];
    x.forEach((_, i) => {
      const distance = Math.hypot(x[i] - offsetX, y[i] - offsetY);
      if (distance < least) [best, least] = [this.robots.name[i], distance];
    });
    return best;
  }

  redraw() { this.frame ??= requestAnimationFrame(() => this.draw()); }

  draw() {
    this.frame = null;
    const { canvas, robots } = this;
    const { clientWidth: width, clientHeight: height } = canvas;
    [canvas.width, canvas.height] = [width * devicePixelRatio, height * devicePixelRatio];
    const pen = canvas.getContext('2d');
    pen.scale(devicePixelRatio, devicePixelRatio);
    const style = getComputedStyle(canvas);
    const colour = (name) => style.getPropertyValue(`--${name}`);

    const { x, y } = this.pixels();
    const inView = STATES.map(() => []);
    robots.state.forEach((state, i) => {
      if (x[i] >= 0 && x[i] <= width && y[i] >= 0 && y[i] <= height) inView[state].push(i);
    });
    const arrows = inView.reduce((sum, list) => sum + list.length, 0) <= ARROWS_UP_TO;
    inView.forEach((list, state) => {
      pen.fillStyle = colour(STATES[state]);
      for (const i of list) {
        if (arrows) drawArrow(pen, x[i], y[i], robots.yaw[i]);
        else pen.fillRect(x[i] - 1.25, y[i] - 1.25, 2.5, 2.5);
      }
    });

    pen.strokeStyle = pen.fillStyle = colour('ink');
    const picked = robots.name.indexOf(this.picked);
    if (picked >= 0) {
      pen.beginPath();
      pen.arc(x[picked], y[picked], 10, 0, 2 * Math.PI);
      pen.stroke();
    }
    const metres = roundStep(50 / this.view.scale);
    pen.fillRect(0, height - 2, metres * this.view.scale, 1);
    pen.fillText(`${metres} m`, 0, height - 7);
    if (this.glided() < 1) this.redraw();
  }
}

function drawArrow(pen, x, y, yaw) {
  pen.beginPath();
  for (const [turn, length] of [[0, 6], [2.5, 5], [-2.5, 5]]) {
    pen.lineTo(x + length * Math.cos(yaw + turn), y - length * Math.sin(yaw + turn));
  }
  pen.fill();
}
