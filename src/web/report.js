// Fills report.html from the data in it.
'use strict';

const { headline, lines, remarks, spell_order, report } = JSON.parse(byId('data').textContent);
const { scenario } = report;

byId('headline').textContent = headline;
byId('headline').className = report.broken_promises > 0 || report.crashes.length > 0 ? 'bad' : 'good';
byId('fleet').textContent = `${number(scenario.robots)} robots, ${scenario.relays} relays and ` +
  `${number(scenario.slots)} server slots`;
byId('summary').append(...lines.map(({ label, value, heading, bad }) =>
  html('tr', { class: `${heading ? 'strong' : ''} ${bad ? 'bad' : ''}` },
    html('td', {}, label), html('td', {}, value))));
byId('remarks').hidden = remarks.length === 0;
byId('remark-list').append(...remarks.map((remark) => html('li', {}, remark)));
showRefusals('refusals', report.refusals);

showTable('stages', ['Stage', 'mean', 'median', '99%', 'most'],
  Object.entries(report.stages_ms).map(([stage, ms]) =>
    [spaced(stage), ...[ms.mean, ms.p50, ms.p99, ms.max].map((v) => number(v, 1))]));
showTable('shares', ['Robots', 'metres', 'wanting, s', 'server, s', 'against weight'],
  [...Object.entries(report.groups),
    ...Object.entries(report.relays).map(([relay, share]) => [`on ${relay}`, share])]
    .map(([name, share]) => [name, number(share.metres), number(share.wanting_s),
      number(share.server_s), percent(share.against_weight)]));

// Worst first, and so within each spell. The plots label each fault with its place here.
const spells = spell_order.map((place) => report.spells[place]).map((spell) => ({
  ...spell,
  faults: spell.faults.map((place) => report.faults[place])
    .sort((a, b) => b.metres_lost - a.metres_lost),
}));
const faults = spells.flatMap((spell) => spell.faults);
const places = new Map(faults.map((fault, place) => [fault, place]));
const nameOf = (fault, place) => `${place + 1}. ${fault.kind} ${fault.target}`;
const when = ({ at_s, until_s }) => `${Number(at_s.toFixed(1))}–${Number(until_s.toFixed(1))}`;

function rowsOf(spell) {
  const pace = `${number(spell.metres_per_s_before, 1)} → ${number(spell.metres_per_s_during, 1)}`;
  const figures = [when(spell.faults.length === 1 ? spell.faults[0] : spell), pace,
    number(spell.metres_lost), number(spell.without_lease_max_ms / 1000, 1)];
  const name = (fault) => nameOf(fault, places.get(fault));
  if (spell.faults.length === 1) return [[name(spell.faults[0]), ...figures]];
  return [[`${spell.faults.length} faults together`, ...figures], ...spell.faults.map((fault) =>
    [html('span', { class: 'part' }, name(fault)), when(fault), '', number(fault.metres_lost), ''])];
}
byId('fault-section').hidden = faults.length === 0;
byId('fault-title').textContent =
  `Faults, ${spells[0]?.metres_lost === null ? 'slowest' : 'worst'} first`;
byId('no-twin').hidden = faults.every((fault) => fault.metres_lost !== null);
byId('overlap').hidden = !faults.some((fault) => fault.overlaps);
showTable('faults',
  ['Fault', 'when, s', 'm/s before, during', 'metres lost', 'longest without a plan, s'],
  spells.flatMap(rowsOf));

const NAMED_UP_TO = 4;  // With more faults, or a narrow plot, a label is only the number.
const LABELLED_UP_TO = 30;

function showPlots() {
  const named = faults.length <= NAMED_UP_TO && byId('metres').clientWidth > 500;
  const bands = faults.map((fault, place) => ({
    kind: 'fault', from: fault.at_s, to: fault.until_s, title: nameOf(fault, place),
    label: place < LABELLED_UP_TO && (named ? nameOf(fault, place) : `${place + 1}`),
  }));
  for (const { kind, target, at_s, until_s } of report.orders) {
    const title = `${kind} ${target}`;
    bands.push({ kind: 'fault', from: at_s, to: until_s, title, label: named ? title : kind });
  }
  if (scenario.warmup_s > 0) {
    bands.unshift(
      { kind: 'warmup', from: 0, to: scenario.warmup_s, title: 'warm-up', label: 'warm-up' });
  }
  const to = scenario.warmup_s + scenario.duration_s;
  // A last, partial second would look like a fall.
  const plot = (id, values, more) => showPlot(id, {
    series: [values.slice(0, Math.floor(to)).map((value, second) => [second + 0.5, value])],
    from: 0, to, bands, height: 140, ...more,
  });
  plot('metres', report.by_second.metres);
  plot('fresh', report.by_second.fresh_share, { top: 1, format: percent });
  plot('busy', report.by_second.pool_busy, { top: 1, format: percent });
}
showPlots();
addEventListener('resize', showPlots);
