// Fills report.html from the data in it.
'use strict';

const { headline, lines, remarks, report } = JSON.parse(byId('data').textContent);
const { scenario } = report;

byId('headline').textContent = headline;
byId('headline').className = report.broken_promises > 0 ? 'bad' : 'good';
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
    [stage.replaceAll('_', ' '), ...[ms.mean, ms.p50, ms.p99, ms.max].map((v) => number(v, 1))]));
showTable('shares', ['Robots', 'metres', 'wanting, s', 'server, s', 'against weight'],
  [...Object.entries(report.groups),
    ...Object.entries(report.relays).map(([relay, share]) => [`on ${relay}`, share])]
    .map(([name, share]) => [name, number(share.metres), number(share.wanting_s),
      number(share.server_s), percent(share.against_weight)]));
showTable('faults', ['Fault', 'from, s', 'until, s'], report.faults.map((fault) =>
  [`${fault.kind} ${fault.target}`, number(fault.at_s, 1), number(fault.until_s, 1)]));

function showPlots() {
  const bands = report.faults.map(({ kind, target, at_s, until_s }) =>
    ({ kind: 'fault', from: at_s, to: until_s, label: `${kind} ${target}` }));
  if (scenario.warmup_s > 0) {
    bands.unshift({ kind: 'warmup', from: 0, to: scenario.warmup_s, label: 'warm-up' });
  }
  const to = scenario.warmup_s + scenario.duration_s;
  // A last, partial second would look like a fall.
  const plot = (id, values, more) => showPlot(id, {
    series: [values.slice(0, Math.floor(to)).map((value, second) => [second + 0.5, value])],
    from: 0, to, bands, height: 150, ...more,
  });
  plot('metres', report.by_second.metres);
  plot('fresh', report.by_second.fresh_share, { top: 1, format: percent });
  plot('busy', report.by_second.pool_busy, { top: 1, format: percent });
}
showPlots();
addEventListener('resize', showPlots);
