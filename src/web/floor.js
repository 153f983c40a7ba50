// The floor, on a canvas. Robots report once a second, and glide to each new place.
'use strict';

// In the order of the numbers in fleet.json.
const STATES =
  ['parked', 'waiting', 'driving', 'braking', 'halted', 'unheard', 'held', 'signed_off'];
const GLIDE_MS = 1000;
const ARROWS_UP_TO = 1500;  // More robots than this in view are drawn as dots.
const [MOUSE_REACH, FINGER_REACH] = [20, 32];  // Pixels.
const MOST_SCALE = 200;

class Floor {
  constructor(canvas, onPick) {
    this.canvas = canvas;
    this.robots = { name: [], x: [], y: [], yaw: [], state: [], unplaced: [] };
    this.from = { x: [], y: [] };
    this.since = 0;
    this.view = { x: 0, y: 0, scale: 1 };  // The centre in metres, and pixels to a metre.
    this.fits = true;
    this.picked = null;
    this.orders = [];
    this.frame = null;
    this.listen(onPick);
    new ResizeObserver(() => this.fits ? this.fit() : this.redraw()).observe(canvas);
  }

  // One finger scrolls the page, as anywhere else. Two move and zoom the floor.
  listen(onPick) {
    const { canvas } = this;
    let dragged = 0;
    let reach = MOUSE_REACH;
    canvas.onpointerdown = (event) => {
      dragged = 0;
      reach = event.pointerType === 'touch' ? FINGER_REACH : MOUSE_REACH;
      if (event.pointerType !== 'touch') canvas.setPointerCapture(event.pointerId);
    };
    canvas.onpointermove = (event) => {
      if (event.buttons === 0 || event.pointerType === 'touch') return;
      dragged += Math.hypot(event.movementX, event.movementY);
      if (dragged > 4) this.move({ dx: event.movementX, dy: event.movementY });
    };
    canvas.onclick = (event) => { if (dragged <= 4) onPick(this.nearest(event, reach)); };
    canvas.ondblclick = () => this.fit();
    canvas.onwheel = (event) => {
      event.preventDefault();
      this.move({ factor: event.deltaY < 0 ? 1.25 : 0.8, x: event.clientX, y: event.clientY });
    };

    let last = null;
    const onTouch = (event) => {
      const [a, b] = event.targetTouches;
      const now = b && {
        x: (a.clientX + b.clientX) / 2, y: (a.clientY + b.clientY) / 2,
        apart: Math.max(Math.hypot(a.clientX - b.clientX, a.clientY - b.clientY), 1),
      };
      if (now && event.cancelable) event.preventDefault();
      if (now && last && event.type === 'touchmove') {
        const factor = now.apart / last.apart;
        this.move({ ...last, factor, dx: now.x - last.x, dy: now.y - last.y });
      }
      last = now;
    };
    for (const type of ['touchstart', 'touchmove', 'touchend']) {
      canvas.addEventListener(type, onTouch, { passive: false });
    }
  }

  // Zooms about the window's point x, y, or the middle, and then drags. The view's middle
  // stays among the robots, so that they cannot be lost.
  move({ factor = 1, x, y, dx = 0, dy = 0 }) {
    const whole = this.whole();
    if (whole === null) return;
    const { view } = this;
    const box = this.canvas.getBoundingClientRect();
    const right = x === undefined ? 0 : x - box.left - box.width / 2;
    const down = y === undefined ? 0 : y - box.top - box.height / 2;
    const within = (value, low, high) => Math.min(Math.max(value, low), high);
    const scale = within(view.scale * factor, whole.scale / 2, Math.max(whole.scale, MOST_SCALE));
    this.view = {
      scale,
      x: within(view.x + right / view.scale - (right + dx) / scale,
        whole.x - whole.width / 2, whole.x + whole.width / 2),
      y: within(view.y - down / view.scale + (down + dy) / scale,
        whole.y - whole.height / 2, whole.y + whole.height / 2),
    };
    this.fits = false;
    this.redraw();
  }

  // Returns the robot's place down the canvas, if it has one. It may centre a zoomed floor on it.
  reveal(name, centres) {
    const i = this.robots.name.indexOf(name);
    if (i < 0) return null;
    if (centres && !this.fits) {
      this.view = { ...this.view, x: this.robots.x[i], y: this.robots.y[i] };
    }
    this.redraw();
    return this.pixels().y[i];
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
  whole() {
    if (this.robots.name.length === 0) return null;
    const [[x, width], [y, height]] = [this.robots.x, this.robots.y].map((values) => {
      const low = values.reduce((a, b) => Math.min(a, b)) - 1;
      const high = values.reduce((a, b) => Math.max(a, b)) + 1;
      const step = roundStep((high - low) / 20);
      const [first, last] = [Math.floor(low / step) * step, Math.ceil(high / step) * step];
      return [(first + last) / 2, last - first];
    });
    const scale = Math.min(this.canvas.clientWidth / width, this.canvas.clientHeight / height);
    return { x, y, width, height, scale };
  }

  fit() {
    this.fits = true;
    this.view = this.whole() ?? this.view;
    this.redraw();
  }

  // Where each robot is on the canvas now.
  pixels() {
    const { view, canvas: { clientWidth, clientHeight } } = this;
    const glided = this.glided();
    return {
      x: this.robots.x.map((_, i) =>
        clientWidth / 2 + (this.at('x', i, glided) - view.x) * view.scale),
      y: this.robots.y.map((_, i) =>
        clientHeight / 2 - (this.at('y', i, glided) - view.y) * view.scale),
    };
  }

  nearest({ offsetX, offsetY }, reach) {
    const { x, y } = this.pixels();
    let [best, least] = [null, reach];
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

    pen.globalAlpha = 0.2;
    for (const { area, verb } of this.orders) {
      pen.fillStyle = colour(verb === 'hold' ? 'held' : 'braking');
      pen.beginPath();
      for (let i = 0; i < area.length; i += 2) {
        pen.lineTo(width / 2 + (area[i] - this.view.x) * this.view.scale,
          height / 2 - (area[i + 1] - this.view.y) * this.view.scale);
      }
      pen.fill();
    }
    pen.globalAlpha = 1;

    const { x, y } = this.pixels();
    const inView = STATES.map(() => []);
    robots.state.forEach((state, i) => {
      if (x[i] >= 0 && x[i] <= width && y[i] >= 0 && y[i] <= height) inView[state].push(i);
    });
    const arrows = inView.reduce((sum, list) => sum + list.length, 0) <= ARROWS_UP_TO;
    inView.forEach((list, state) => {
      pen.fillStyle = colour(STATES[state]);
      const dot = ['halted', 'unheard'].includes(STATES[state]) ? 6 : 2.5;
      for (const i of list) {
        if (arrows) drawArrow(pen, x[i], y[i], robots.yaw[i]);
        else pen.fillRect(x[i] - dot / 2, y[i] - dot / 2, dot, dot);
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
