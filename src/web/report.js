// Fills report.html from the data in it.
'use strict';

const { headline, lines, remarks, report } = JSON.parse(byId('data').textContent);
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

// Worst first. The plots label each with its place here.
const faults = [...report.faults].sort((a, b) =>
  (b.metres_lost ?? -1) - (a.metres_lost ?? -1) || b.without_lease_max_ms - a.without_lease_max_ms);
const nameOf = (fault, place) => `${place + 1}. ${fault.kind} ${fault.target}`;
byId('fault-section').hidden = faults.length === 0;
byId('overlap').hidden = !faults.some((fault) => fault.overlaps);
showTable('faults', ['Fault', 'when, s', 'metres lost', 'longest without a plan, s'],
  faults.map((fault, place) => [nameOf(fault, place),
    `${Number(fault.at_s.toFixed(1))}–${Number(fault.until_s.toFixed(1))}`,
    `${number(fault.metres_lost)}${fault.overlaps ? ' *' : ''}`,
    number(fault.without_lease_max_ms / 1000, 1)]));

const NAMED_UP_TO = 4;  // With more faults, or a narrow plot, a label is only the number.
const LABELLED_UP_TO = 30;

function showPlots() {
  const named = faults.length <= NAMED_UP_TO && byId('metres').clientWidth > 500;
  const bands = faults.map((fault, place) => ({
    kind: 'fault', from: fault.at_s, to: fault.until_s, title: nameOf(fault, place),
    label: place < LABELLED_UP_TO && (named ? nameOf(fault, place) : `${place + 1}`),
  }));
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
