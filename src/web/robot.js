// Picking one robot, and what is shown of it. Its name is kept in the page's address.
'use strict';

const MOST_MATCHES = 6;
const CLEARANCE = 30;  // Pixels.
const floor = new Floor(byId('floor'), (name) => pickInView(name, false));
let timeline = null;
let chosen = 0;  // The place of the match that Enter picks.

const robotButton = (name) => html('button', { class: 'link', 'data-robot': name }, name);

async function pick(name) {
  if (name !== null && name === floor.picked) return;
  floor.picked = name;
  floor.redraw();
  history.replaceState(null, '',
    name === null ? location.pathname : `#${new URLSearchParams({ robot: name })}`);
  timeline = new Timeline('timeline');
  byId('picked').hidden = name === null;
  byId('timeline').replaceChildren();
  byId('robot').replaceChildren();
  await showRobot();
}

const pickFromAddress = () => pick(new URLSearchParams(location.hash.slice(1)).get('robot'));

async function showRobot() {
  const name = floor.picked;
  if (name === null) return;
  const [robot, events] = await Promise.all(['robot', 'timeline'].map((page) =>
    ask(`${page}.json?name=${encodeURIComponent(name)}`).catch((error) => error)));
  if (name !== floor.picked) return;
  if (robot instanceof Error) {
    return patch(byId('robot'), html('p', {}, `${name}: ${robot.message}`));
  }
  const refused = Object.entries(robot.refusals).map(([reason, count]) => `${count} ${reason}`);
  const spent = Object.entries(robot.spent_s ?? {}).filter(([, seconds]) => seconds >= 0.5)
    .map(([use, seconds]) => `${number(seconds)} s ${use}`);
  const disobeyed = floor.orders.filter((order) => order.not_obeying_robots.includes(robot.name))
    .map(({ id, what }) => `${id} (${what})`).join(', ');
  const facts = [
    robot.metres_per_s !== null && `${number(robot.metres_per_s, 2)} m/s`,
    robot.x_m !== null && `at x ${number(robot.x_m, 1)} m and y ${number(robot.y_m, 1)} m`,
    `speeds by its ${robot.has_odometry ? 'odometry' : 'commands'}`,
    robot.last_stop_s !== null && `last stop ${number(1000 * robot.last_stop_s)} ms`,
    `epoch ${robot.epoch} on ${robot.relay}`,
    `weight ${robot.weight}`,
    robot.pinned_version && `pinned to ${robot.pinned_version}`,
    robot.build && `build ${robot.build}`,
  ];
  patch(byId('robot'),
    html('p', {}, html('b', {}, robot.name),
      ` is ${robot.pause ?? robot.state}${robot.cause === 'no_turn' ? ' for its turn' : ''}. `,
      html('span', { class: 'bad' }, robot.trouble ? `In trouble: ${robot.trouble}. ` : ''),
      html('span', { class: 'bad' }, disobeyed && `Not known to obey: ${disobeyed}. `),
      robot.notes.length > 0 ? `Notes: ${robot.notes.join('; ')}. ` : '',
      'Instruction: ',
      robot.instruction ? html('q', {}, html('bdi', {}, robot.instruction)) : 'none'),
    html('p', { class: 'soft' }, `${facts.filter(Boolean).join(', ')}. `,
      `Since its boot: ${number(robot.driven_m)} m; `,
      spent.length > 0 ? `time wanted: ${spaced(spent.join(', '))}; ` : '',
      `plans refused: ${spaced(refused.join(', ')) || 'none'}. `,
      robot.waited_s === null ? '' : `${number(robot.waited_s, 1)} s since its last metre.`));
  if (!(events instanceof Error)) timeline.show(events, robot.silent_s);
}

// Commands print a region's robots as SITE/NAME.
function typedName() {
  const typed = byId('find').value.trim();
  return site !== null && typed.startsWith(`${site}/`) ? typed.slice(site.length + 1) : typed;
}

// Names that hold each word typed, in any case. The shortest fit best.
function matches() {
  const typed = typedName();
  const words = typed.toLowerCase().split(/\s+/);
  if (typed === '') return [];
  return [...floor.robots.name, ...floor.robots.unplaced]
    .filter((name) => words.every((word) => name.toLowerCase().includes(word)))
    .sort((a, b) => (b === typed) - (a === typed) || a.length - b.length);
}

function showMatches(place = 0, open = true) {
  const names = matches();
  const shown = names.slice(0, MOST_MATCHES);
  const rest = names.length - shown.length;
  chosen = (place + shown.length) % shown.length || 0;
  byId('matches').hidden = !open || byId('find').value.trim() === '';
  build(byId('find'),
    { 'aria-expanded': !byId('matches').hidden, 'aria-activedescendant': `match-${chosen}` }, []);
  patch(byId('matches'),
    ...shown.map((name, i) => build(robotButton(name),
      { id: `match-${i}`, role: 'option', 'aria-selected': i === chosen }, [])),
    ...rest > 0 || names.length === 0 ?
      [html('span', { class: 'soft' }, rest > 0 ? `${number(rest)} more` : 'No such robot')] : []);
}

function pickFound(name) {
  byId('find').value = '';
  showMatches();
  return pickInView(name, true);
}

// Also scrolls the robot to the middle of what the header and its panel leave free, if need be.
async function pickInView(name, centres) {
  await pick(name);
  const down = name === floor.picked ? floor.reveal(name, centres) : null;
  if (down === null) return;
  const y = floor.canvas.getBoundingClientRect().top + down;
  const [top, bottom] = [byId('top').offsetHeight, innerHeight - byId('picked').offsetHeight];
  if (y < top + CLEARANCE || y > bottom - CLEARANCE) scrollBy(0, y - (top + bottom) / 2);
}

byId('find').oninput = () => showMatches();
byId('find').onkeydown = (event) => {
  const typed = typedName();
  const step = { ArrowDown: 1, ArrowUp: -1 }[event.key];
  // A robot that has not yet said where it is can still be picked by its whole name.
  if (event.key === 'Enter' && typed) pickFound(matches()[chosen] ?? typed);
  // The first Escape ends only the search.
  if (event.key === 'Escape' && event.target.value !== '') {
    event.stopPropagation();
    event.target.value = '';
    showMatches();
  }
  if (step === undefined) return;
  event.preventDefault();
  showMatches(chosen + step);
};
addEventListener('click', ({ target }) => {
  if (target.dataset?.robot) pickFound(target.dataset.robot);
  else showMatches(chosen, target === byId('find'));
});
addEventListener('keydown', ({ key }) => { if (key === 'Escape') pickFound(null); });
addEventListener('hashchange', pickFromAddress);
byId('close').onclick = () => pick(null);
byId('zoom-in').onclick = () => floor.move({ factor: 1.5 });
byId('zoom-out').onclick = () => floor.move({ factor: 1 / 1.5 });
byId('fit').onclick = () => floor.fit();
pickFromAddress();
