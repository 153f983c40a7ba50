// Model versions side by side, on a site's page and on a region's.
'use strict';

function showVersions({ versions, versions_span: span }) {
  patch(byId('versions-span'), span);
  byId('versions').hidden = versions.length === 0;
  showTable('versions-table', ['Version', 'robots', 'robot-hours', 'metres', 'tasks done',
    'an hour', 'mean task, s', 'halts', 'local stops'], versions.map((work) =>
    [work.version, number(work.robots), number(work.robot_s / 3600, 2), number(work.metres),
      number(work.tasks_done), number(work.tasks_per_robot_hour, 1), number(work.mean_task_s, 1),
      number(work.halts), number(work.local_stops)]));
}

function showShadows(shadows, servers) {
  byId('shadows').hidden = shadows.length + servers.length === 0;
  showTable('shadows-table', ['Shadow', 'against', 'calls', 'late', 'unusable', 'm/s off',
    'rad/s off', 'turns opposed'], shadows.map((pair) =>
    [pair.version, pair.live_version, number(pair.calls), percent(pair.late_share),
      percent(pair.unusable_share), number(pair.speeds_apart_m_s, 3),
      number(pair.turns_apart_rad_s, 3), percent(pair.opposed_share)]));
  patch(byId('shadow-servers'), ...servers.map(({ name, version, ready }) =>
    `${name} ${ready ? `runs ${version}` : 'has no ready model'}. `));
}
