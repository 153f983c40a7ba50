// The page of a region. Each site's own live page is a click away.
'use strict';

const CLASSES = {
  well: 'good', short: 'good', unknown: 'soft', warning: 'warn', thin: 'warn', fault: 'bad', cut: 'bad',
};

const marked = (word, title = '') => html('span', { class: CLASSES[word], title }, word);

async function refresh() {
  if (document.hidden) return;
  const { round, status } = await ask('region.json').catch(() => ({}));
  if (status === undefined) return;
  takeRound(round, status.findings);
  showOrders(status.orders);
  showVersions(status);
  showShadows(status.shadows, status.shadow_servers);
  showTable('sites',
    ['Site', 'verdict', 'robots', 'm/s', 'with a plan', 'wait, s', 'own slots', 'borrowed', 'wanted',
      'reserved', 'line', 'round trip, ms'],
    status.sites.map((site) => [html('a', { href: `sites/${site.name}/` }, site.name),
      marked(site.verdict.level, site.verdict.words), number(site.robots),
      number(site.metres_per_s, 1), percent(site.fresh_share), number(site.wait_max_s, 1),
      number(site.own_slots), number(site.borrowed_slots), number(site.slots_wanted, 1),
      number(site.reserved_slots), marked(site.line),
      number(site.round_trip_s === null ? null : 1000 * site.round_trip_s)]));
  showTable('pools', ['Pool', 'servers', 'slots', 'lent', 'busy', 'lost'],
    status.pools.map((pool) => [pool.name, number(pool.servers), number(pool.slots),
      number(pool.lent_slots), number(pool.busy_slots),
      html('span', { class: pool.lost_slots > 0 ? 'bad' : 'soft' }, number(pool.lost_slots))]));
}

keepFresh(refresh);
