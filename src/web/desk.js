// The page of `leash desk`. A command is sent only as a picture is drawn, and names that picture.
// So a tab that is frozen or hidden sends none.
'use strict';

const OLD_MS = 500;
const TURN_SHARE = 0.5;  // Of the robot's top rate, which is too quick to steer by a late picture.
const DEAD_ZONE = 0.15;
const PUSHES = {
  ArrowUp: [1, 0], KeyW: [1, 0], ArrowDown: [-1, 0], KeyS: [-1, 0],
  ArrowLeft: [0, 1], KeyA: [0, 1], ArrowRight: [0, -1], KeyD: [0, -1],
};

const $ = (id) => document.getElementById(id);
const link = new WebSocket(`ws://${location.host}/link?${location.hash.slice(1)}`);
const held = new Set();
let view = {};
let captured = null;  // Of the picture on the screen, by performance.now().

function send(message) {
  if (link.readyState === WebSocket.OPEN) link.send(JSON.stringify(message));
}

// Forward and to the left, each from -1 to 1.
function stick() {
  if (view.phase !== 'driving' || !document.hasFocus()) return [0, 0];
  const pushes = [...held].map((code) => PUSHES[code]);
  for (const pad of navigator.getGamepads()) {
    if (pad?.mapping !== 'standard' || !(pad.buttons[4].pressed || pad.buttons[5].pressed)) continue;
    pushes.push([-pad.axes[1], -pad.axes[0]].map((one) => (Math.abs(one) < DEAD_ZONE ? 0 : one)));
  }
  return [0, 1].map((axis) =>
    Math.max(-1, Math.min(1, pushes.reduce((sum, push) => sum + push[axis], 0))));
}

async function draw(bytes) {
  const [serial, ageMs] = new Float64Array(bytes, 0, 2);
  const arrived = performance.now();
  const robot = view.robot;
  const image = await createImageBitmap(new Blob([bytes.slice(16)])).catch(() => null);
  await new Promise(requestAnimationFrame);
  if (!image || robot !== view.robot) return send({do: 'drive', picture: 0, v: 0, w: 0});
  Object.assign($('picture'), {width: image.width, height: image.height});
  $('picture').getContext('2d').drawImage(image, 0, 0);
  image.close();
  captured = arrived - ageMs;
  const [forward, left] = stick();
  const [v, w] = [forward * view.top_m_s, left * view.top_rad_s * TURN_SHARE];
  send({do: 'drive', picture: serial, v, w});
  $('command').textContent = v || w ? `${v.toFixed(2)} m/s, ${w.toFixed(2)} rad/s` : '';
}

function headline() {
  const others = view.others.join(' and ');
  if (!view.robot) return 'Choose a robot';
  return {
    seeking: `Looking for ${view.robot}`,
    looking: others ? `${view.robot} has been taken over by ${others}` : `Looking at ${view.robot}`,
    taking: `Taking ${view.robot} over`,
    driving: `You have ${view.robot}${view.confirmed ? '' : ', but too few relays have saved that'}`,
    cut_off: `${view.robot} is still yours, but out of reach, so it stands`,
    contested: `${others} has taken ${view.robot} too, so it stands`,
    handing_back: `Handing ${view.robot} back`,
  }[view.phase];
}

// Its rows are kept, so that a click is not lost to a refresh.
function showQueue({robots, mute}) {
  $('no-queue').textContent = mute.length ? `Not known in full: no answer from ${mute.join(', ')}.` : robots.length ? '' : 'None.';
  const rows = new Map([...$('queue').children].map((row) => [row.firstChild.textContent, row]));
  robots.forEach(({robot, why, waited_s: waited}, place) => {
    const row = rows.get(robot) ?? document.createElement('li');
    if (!rows.delete(robot)) {
      const onclick = () => send({do: 'watch', robot});
      row.append(Object.assign(document.createElement('button'), {textContent: robot, onclick}), '');
    }
    row.lastChild.data = `${waited < 120 ? `${waited} s` : `${Math.floor(waited / 60)} min`}, ${why}`;
    if ($('queue').children[place] !== row) $('queue').insertBefore(row, $('queue').children[place]);
  });
  for (const row of rows.values()) row.remove();
}

function show(next) {
  // A key that was down before the robot was yours does not drive it.
  if (next.phase !== view.phase) held.clear();
  if (next.robot !== view.robot) {
    captured = null;
    $('picture').width += 0;
    $('robot').value = next.robot;
  }
  view = next;
  const contested = view.phase === 'contested';
  const texts = {
    'state': headline(),
    'task': view.task && `Its task: ${view.task}`,
    'obstacle': view.obstacle && `${view.phase === 'seeking' ? 'No picture' : 'Cannot drive'}: ${view.obstacle}`,
    'refusal': view.refusal,
    'news': view.news,
    'take': view.others.length ? `Take it from ${view.others.join(' and ')}` : 'Take over',
  };
  for (const [id, text] of Object.entries(texts)) {
    if ($(id).textContent !== text) $(id).textContent = text;
  }
  showQueue(view.queue);
  $('taking').hidden = view.phase !== 'looking' && !contested;
  $('hand-back').hidden = !['taking', 'driving', 'cut_off'].includes(view.phase);
}

let attended = 0;
function tick(now) {
  const age = captured === null ? Infinity : now - captured;
  const words = age < 2000 ? `${Math.max(10, Math.ceil(age / 10) * 10)} ms` : `${Math.ceil(age / 1000)} s`;
  $('age').textContent = captured === null ? '' : `Picture: at most ${words} old`;
  $('age').classList.toggle('bad', age > OLD_MS);
  $('picture').classList.toggle('old', age > 2 * OLD_MS);
  if (now > attended + 500) {
    attended = now;
    send({do: 'attend'});
  }
  requestAnimationFrame(tick);
}

link.binaryType = 'arraybuffer';
link.onmessage = ({data}) => (typeof data === 'string' ? show(JSON.parse(data)) : draw(data));
link.onclose = () => {
  $('state').textContent = 'Not connected';
  $('obstacle').textContent = '`leash desk` has ended, or another tab has it, or this is not the whole address that it printed.';
  $('taking').hidden = $('hand-back').hidden = $('choose').hidden = true;
};
$('choose').onsubmit = (event) => {
  event.preventDefault();
  send({do: 'watch', robot: $('robot').value.trim()});
};
$('taking').onsubmit = (event) => {
  event.preventDefault();
  document.activeElement.blur();
  send({do: 'take', why: $('why').value, from_others: view.others.length > 0});
};
$('hand-back').onclick = () => send({do: 'hand_back'});
addEventListener('keydown', (event) => {
  // Some systems report no release of a key that was held with one of these.
  if (event.metaKey || event.ctrlKey || event.altKey) return held.clear();
  if (!(event.code in PUSHES) || event.target.matches('input')) return;
  event.preventDefault();
  if (!event.repeat) held.add(event.code);
});
addEventListener('keyup', (event) => held.delete(event.code));
for (const type of ['blur', 'contextmenu']) addEventListener(type, () => held.clear());
addEventListener('hashchange', () => location.reload());
requestAnimationFrame(tick);
