// The live page. It asks the watcher, never a relay, so more browsers cost the fleet nothing.
'use strict';

const floor = new Floor(byId('floor'), pick);
let timeline = null;

async function ask(url) {
  const reply = await fetch(url, { signal: AbortSignal.timeout(5000) });
  if (!reply.ok) throw new Error(await reply.text());
  return reply.json();
}

function pick(name) {
  floor.picked = name || null;
  floor.redraw();
  timeline = new Timeline('timeline');
  byId('find').value = name ?? '';
  byId('timeline').replaceChildren();
  byId('robot').replaceChildren(name ? '' : 'Click a robot on the floor, or type its name.');
  showRobot();
}

async function showRobot() {
  const name = floor.picked;
  if (name === null) return;
  const hex = [...new TextEncoder().encode(name)].map((byte) => byte.toString(16).padStart(2, '0'));
  const robot = await ask(`robot.json?${hex.join('')}`).catch((error) => error);
  if (name !== floor.picked) return;
  if (robot instanceof Error) return byId('robot').replaceChildren(robot.message);
  if (robot === null) return byId('robot').replaceChildren('No relay reports this robot now.');
  const refused = Object.entries(robot.refusals).map(([reason, count]) => `${count} ${reason}`);
  byId('robot').replaceChildren(
    html('p', {}, html('b', {}, robot.name),
      ` is ${robot.state}${robot.hindrance ? `, and ${robot.hindrance}` : ''}. Instruction: `,
      robot.instruction ? html('q', {}, html('bdi', {}, robot.instruction)) : 'none'),
    html('p', { class: 'soft' },
      `Epoch ${robot.epoch} on ${robot.relay}, weight ${robot.weight}, waiting ` +
      `${number(robot.waited_s, 1)} s for its next metre. Since its boot: ` +
      `${number(robot.driven_m)} m, ${number(robot.missed_ticks)} missed ticks, ` +
      `plans refused: ${refused.join(', ').replaceAll('_', ' ') || 'none'}.`));
  timeline.show(robot.events);
}

function showHistory(history, status) {
  const now = history.at(-1)?.unix_s ?? 0;
  const span = { from: Math.min((history[0]?.unix_s ?? now) - now, -30), to: 0, height: 96 };
  const of = (key) => history.map((row) => [row.unix_s - now, row[key]]);
  showPlot('metres', { ...span, series: [of('metres_per_s')] });
  showPlot('fresh', { ...span, series: [of('fresh_share')], top: 1, format: percent });
  showPlot('waits', { ...span, series: [of('wait_max_s'), of('wait_p50_s')] });
  byId('metres-now').textContent = `${number(status.metres_per_s, 1)} m/s`;
  byId('fresh-now').textContent = percent(status.fresh_share);
  byId('waits-now').textContent = `${number(status.wait_max_s, 1)} s`;
}

function showStatus(status) {
  byId('legend').replaceChildren(...Object.entries(status.robots).map(([state, count]) => {
    const swatch = html('i', {});
    swatch.style.background = `var(--${state})`;
    return html('span', {}, swatch, `${number(count)} ${state}`);
  }));
  showTable('relays', ['Relay', 'state', 'robots', 'slots', 'busy', 'load'],
    status.relays.map((relay) => [relay.name,
      html('span', { class: relay.state === 'open' ? 'good' : 'bad', title: relay.why ?? '' },
        relay.state),
      number(relay.robots), number(relay.slots), number(relay.busy_slots), percent(relay.load)]));
  byId('unseen').textContent = status.unseen_relays === 0 ? '' :
    `${status.unseen_relays} more cannot be seen from here. Their robots are left out.`;
  showTable('models', ['Model', 'well', 'cold', 'slow', 'wrong', 'ms'], status.models.map((model) =>
    [model.version || '(none yet)',
      ...['well', 'cold', 'slow', 'wrong', 'latency_ms'].map((key) => number(model[key]))]));
  byId('unwell').textContent = status.models.flatMap((model) => model.first_unwell)
    .map((server) => `${server.name} is ${server.health}`).join(', ');
  showRefusals('refusals', status.refusals);

  const { count, first } = status.robots_in_trouble;
  byId('trouble').hidden = count === 0;
  byId('trouble-count').textContent = number(count);
  byId('trouble-list').replaceChildren(...first.map(({ name, trouble }) => {
    const button = html('button', { class: 'link' }, name);
    button.onclick = () => pick(name);
    return html('li', {}, button, ` ${trouble}`);
  }));
}

function say(sentence, well) {
  byId('link').textContent = sentence;
  byId('link').className = well ? 'soft' : 'bad';
}

async function refresh() {
  if (document.hidden) return;
  const fleet = await ask('fleet.json').catch(() => null);
  if (fleet === null) return say('The watcher does not answer. What is shown is old.', false);
  const heard = fleet.status.relays.some((relay) => relay.state !== 'silent');
  say(heard ? `Live at ${new Date().toLocaleTimeString()}` : 'No relay answers.', heard);
  showHistory(fleet.history, fleet.status);
  showStatus(fleet.status);
  floor.show(fleet.floor);
  await showRobot();
}

async function keepFresh() {
  const started = performance.now();
  try {
    await refresh();
  } finally {
    setTimeout(keepFresh, started + 1000 - performance.now());
  }
}

byId('find').onchange = (event) => pick(event.target.value.trim());
pick(null);
keepFresh();
