// What a site's page and a region's share: the verdict, and asking the watcher once a second.
'use strict';

const VERDICTS = {
  well: 'Well', short: 'Well, taking turns', unknown: 'Not known', warning: 'Warning', fault: 'Fault',
};
const STANDINGS = { obeyed: 'good', not_obeyed: 'bad', unknown: 'warn' };
const OLD_AFTER_S = 4;

let site = null;  // The one that the page shows, if that has a name.
let newest = null;  // The watcher's newest round: its findings, its label, and when it came.

async function ask(url) {
  const reply = await fetch(url, { signal: AbortSignal.timeout(4000) })
    .catch(() => { throw new Error('The watcher does not answer.'); });
  if (!reply.ok) throw new Error(await reply.text());
  return reply.json();
}

function showVerdict() {
  const age = (Date.now() - (newest?.came ?? performance.timeOrigin)) / 1000;
  const old = age > OLD_AFTER_S;
  if (newest === null && !old) return;
  const [verdict, ...others] = newest?.findings ?? [];
  const since = age < 120 ? `${number(age)} s` : `${number(age / 60)} min`;
  const title = old ? 'Not known' : VERDICTS[verdict.level];
  byId('top').dataset.level = old ? 'old' : verdict.level;
  byId('main').classList.toggle('old', old);
  patch(byId('verdict'), title);
  patch(byId('cause'), !old ? verdict.words :
    `The watcher does not answer.${newest ? ` What is shown is ${since} old.` : ''}`);
  patch(byId('link'), old ? '' : `Live at ${new Date(newest.came).toLocaleTimeString()}`);
  document.title = [title, site, 'Leash'].filter(Boolean).join(' – ');
  byId('also').hidden = others.length === 0;
  patch(byId('findings'), ...others.map(({ level, cause, words }, place) =>
    html('li', { class: level, 'data-key': `${cause} ${place}` }, words)));
}

function takeRound(round, findings) {
  if (round !== newest?.round) newest = { findings, round, came: Date.now() };
  showVerdict();
}

function keepFresh(refresh) {
  const again = async () => {
    const started = performance.now();
    try {
      await refresh();
    } finally {
      setTimeout(again, started + 1000 - performance.now());
    }
  };
  document.onvisibilitychange = refresh;
  setInterval(() => { if (!document.hidden) showVerdict(); }, 1000);
  again();
}

// `robotOf` makes what stands for a robot's name.
function showOrders(orders, robotOf = (name) => name) {
  byId('orders').hidden = orders.length === 0;
  const holds = orders.filter(({ verb }) => verb === 'hold').length;
  patch(byId('orders-count'), number(orders.length),
    holds > 0 ? `, with ${number(holds)} hold${holds === 1 ? '' : 's'}` : '');
  patch(byId('orders-list'), ...[...orders].reverse().map((order) => html('li', { 'data-key': order.id },
    html('b', {}, order.what), `: ${order.whom}. ${order.by}: “${order.why}” `,
    html('span', { class: STANDINGS[order.standing] ?? 'soft' }, order.words),
    html('span', { class: 'soft' }, ` ${order.id}`,
      order.unix_s === null ? '' : `, since ${new Date(1000 * order.unix_s).toLocaleString()}`),
    ...order.not_obeying === 0 ? [] : [html('details', {}, html('summary', {}, 'Not known to obey'),
      ...order.not_obeying_robots.map((name) =>
        html('span', { 'data-key': name }, robotOf(name), ' ')))])));
}
