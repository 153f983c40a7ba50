// The live page. It asks the watcher, never a relay, so more browsers cost the fleet nothing.
'use strict';

const RELAY_CLASSES = { open: 'good', reserve: 'soft' };
const GAP_AFTER_S = 2.5;  // Rounds are a second apart, unless the watcher was frozen.
const CANCELLED_AFTER_MS = 500;
const LONGEST_CLICK_MS = 1000;

let showsAll = false;
let pressedAt = -Infinity;

const withUnit = (value, unit) => value === null ? '–' : `${number(value, 1)} ${unit}`;

function showHistory(rows, status) {
  const now = rows.at(-1)?.unix_s ?? 0;
  const height = innerWidth < 700 ? 64 : 90;
  const span = { from: Math.min((rows[0]?.unix_s ?? now) - now, -30), to: 0, height };
  const of = (key) => rows.flatMap((row, i) => [
    ...row.unix_s - rows[i - 1]?.unix_s > GAP_AFTER_S ? [[row.unix_s - now, null]] : [],
    [row.unix_s - now, row[key]]]);
  showPlot('metres', { ...span, series: [of('metres_per_s')] });
  showPlot('fresh', { ...span, series: [of('fresh_share')], top: 1, format: percent });
  showPlot('waits', { ...span, series: [of('wait_max_s'), of('wait_p50_s')] });
  patch(byId('metres-now'), withUnit(status.metres_per_s, 'm/s'));
  patch(byId('fresh-now'), percent(status.fresh_share));
  patch(byId('waits-now'), withUnit(status.wait_max_s, 's'));
}

function showPool(pool) {
  byId('pool').hidden = pool === null;
  if (pool === null) return;
  patch(byId('pool-words'), pool.words);
  patch(byId('pool-waits'), ...pool.longest_waits.map(({ name, waited_s }, place) =>
    html('span', { 'data-key': name }, place === 0 ? 'Longest waits: ' : ', ', robotButton(name),
      `\u00a0(${number(waited_s)}\u00a0s)`)));
}

function showRelays(relays) {
  const keyrings = new Set(relays.map((relay) => relay.keyring).filter(Boolean)).size > 1;
  showTable('relays',
    ['Relay', 'state', 'robots', 'slots', 'busy', 'load', ...keyrings ? ['keyring'] : []],
    relays.map((relay) => [html('span', { title: relay.build ?? '' }, relay.name),
      html('span', { class: RELAY_CLASSES[relay.state] ?? 'bad', title: relay.why ?? '' },
        relay.state === 'open' ? relay.duty : spaced(relay.state)),
      number(relay.robots), number(relay.slots), number(relay.busy_slots), percent(relay.load),
      ...keyrings ? [html('span', { class: 'warn' }, relay.keyring ?? '–')] : []]));
}

function showPods(pods) {
  byId('pods').hidden = pods.length === 0;
  showTable('pods', ['Pod', 'GPUs', 'serving', 'health'], pods.map((pod) =>
    [pod.name, number(pod.gpus),
      html('span', { class: pod.gpus_serving === pod.gpus ? '' : 'bad' }, number(pod.gpus_serving)),
      pod.health]));
}

function showModels(models) {
  const nameOf = (model) => model.version || '(none yet)';
  const bad = (count) => html('span', { class: count > 0 ? 'bad' : 'soft' }, number(count));
  const healths = ['cold', 'slow', 'late', 'wrong', 'unheard'];
  showTable('models', ['Model', 'well', ...healths, 'ms'], models.map((model) =>
    [nameOf(model), number(model.well), ...healths.map((health) => bad(model[health])),
      number(model.latency_ms)]));
  const unwell = models.flatMap((model) => model.first_unwell);
  patch(byId('unwell'), ...healths.flatMap((health) => {
    const names = unwell.filter((server) => server.health === health).map(({ name }) => name);
    const rest = models.reduce((sum, model) => sum + model[health], 0) - names.length;
    return names.length === 0 ? [] :
      `${names.join(', ')}${rest > 0 ? ` and ${number(rest)} more` : ''}: ${health}. `;
  }));
  byId('cancelled').hidden = !models.some(
      (model) => model.cut_short || model.latency_ms > CANCELLED_AFTER_MS);
  const outcomes = ['planned', 'late', 'invalid', 'failed', 'recalled', 'unanswered'];
  showTable('outcomes', ['Model', ...outcomes, 'pinned'], models.map((model) =>
    [nameOf(model), ...outcomes.map((outcome) => number(model.outcomes[outcome])),
      number(model.pinned_robots)]));
}

function showTrouble({ count, first }, all) {
  byId('trouble').hidden = count === 0;
  byId('show-all').hidden = count <= first.length;
  byId('trouble-list').classList.toggle('all', all !== null);
  patch(byId('trouble-count'), number(count));
  patch(byId('show-all'), all ? `Show the worst ${first.length}` : 'Show all');
  patch(byId('trouble-list'), ...(all ?? first).map(({ name, kind, trouble }) =>
    html('li', { class: kind, 'data-key': name }, robotButton(name), ` ${trouble}`)));
}

// `key` names the words that follow each robot.
function showRobots(id, { count, limited, first }, key) {
  byId(id).hidden = count === 0;
  patch(byId(`${id}-count`),
    `${number(count)}${limited > 0 ? `, ${number(limited)} under a speed limit` : ''}`);
  patch(byId(`${id}-list`), ...first.map((robot) =>
    html('li', { 'data-key': robot.name }, robotButton(robot.name), ` ${robot[key]}`)));
}

function showSite(name) {
  site = name;
  byId('site').hidden = name === null;
  patch(byId('site'), name ?? '');
  if (/\/sites\/[^/]+\/$/.test(location.pathname)) {
    Object.assign(byId('site'), { href: '../../', title: 'All sites' });
  }
}

function showStatus(status) {
  patch(byId('legend'), ...Object.entries(status.robots).map(([state, count]) =>
    html('span', {}, html('i', { class: state }), `${number(count)} ${spaced(state)}`)));
  showOrders(status.orders, robotButton);
  floor.orders = status.orders;
  showPool(status.short_pool);
  showRobots('paused', status.robots_paused, 'pause');
  showRobots('notes', status.robots_with_notes, 'notes');
  showRelays(status.relays);
  showModels(status.models);
  showPods(status.pods);
  showVersions(status);
  showShadows(status.shadows, status.shadow_servers);
  showRefusals('refusals', status.refusals);
  showTable('builds', ['Build', 'relays', 'servers', 'robots'], status.builds.map((row) =>
    [row.build ?? '(not said)', number(row.relays), number(row.servers), number(row.robots)]));
}

async function refresh() {
  if (document.hidden) return;
  const [fleet, all] = await Promise.all([ask('fleet.json'), showsAll ? ask('trouble.json') : null])
    .catch(() => []);
  if (fleet === undefined) return;
  // Nothing may move from under a button that is being pressed.
  while (performance.now() - pressedAt < LONGEST_CLICK_MS) {
    await new Promise((resume) => setTimeout(resume, 30));
  }
  showSite(fleet.status.site);
  takeRound(fleet.history.at(-1)?.unix_s, fleet.status.findings);
  showHistory(fleet.history, fleet.status);
  showStatus(fleet.status);
  showTrouble(fleet.status.robots_in_trouble, all);
  floor.show(fleet.floor);
  await showRobot();
}

addEventListener('pointerdown', ({ target }) => {
  if (target.closest('button')) pressedAt = performance.now();
});
for (const type of ['click', 'pointercancel']) {
  addEventListener(type, () => { pressedAt = -Infinity; });
}
byId('show-all').onclick = () => { showsAll = !showsAll; refresh(); };
keepFresh(refresh);
