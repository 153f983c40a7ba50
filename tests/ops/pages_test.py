"""The live page and report.html, in Chromium. Screenshots are left in build-checks/pages."""

import contextlib
import json
import os
import pathlib
import re
import shutil
import signal
import subprocess
import tempfile
import unittest
import urllib.parse
import urllib.request
from collections.abc import Iterator

from selenium import webdriver
from selenium.webdriver.chrome.service import Service
from selenium.webdriver.common.keys import Keys
from selenium.webdriver.support.wait import WebDriverWait

import big_relay

LEASH = 'build/leash'
SHOTS = pathlib.Path('build-checks/pages')
FLEET = '''
warmup_s = 1
duration_s = {seconds}
[relays]
count = 2
[[robots]]
count = 6
[[servers]]
count = 6
slots = 4
median_ms = 100
model_version = "</script><b>v1"
[[faults]]
at_s = 4
for_s = 2
kind = "kill"
target = "relays:0"
{more}
'''
KILL_SERVERS = '[[faults]]\nat_s = {at}\nkind = "kill"\ntarget = "pool:{which}"\n'
CONTRAST = '''
const light = (colour) => colour.match(/\\d+/g).slice(0, 3)
  .reduce((sum, part, i) => sum + [0.2126, 0.7152, 0.0722][i] * (part / 255) ** 2.2, 0.05);
const mark = document.querySelector(arguments[0]);
const ratio = light(getComputedStyle(mark).color) /
  light(getComputedStyle(mark.closest('section')).backgroundColor);
return Math.max(ratio, 1 / ratio);
'''
FRAME_GAPS = '''
const [done, times] = [arguments[0], []];
requestAnimationFrame(function next(time) {
  if (times.push(time) < 2 || time < times[0] + 5000) return requestAnimationFrame(next);
  done(times.slice(1).map((later, i) => later - times[i]).sort((a, b) => a - b));
});
'''


@contextlib.contextmanager
def serving(*arguments: str) -> Iterator[tuple[str, subprocess.Popen]]:
    """Runs a command of leash's, and gives the address that it prints, and its process."""
    with subprocess.Popen([LEASH, *arguments], stderr=subprocess.PIPE, text=True) as process:
        try:
            assert process.stderr
            urls = (url for line in process.stderr for url in re.findall(r'http://\S+', line))
            yield next(urls), process
        finally:
            process.terminate()


def status(url: str, *flags: str) -> tuple[int, str]:
    done = subprocess.run([LEASH, 'status', *flags, urllib.parse.urlsplit(url).netloc],
                          stdout=subprocess.PIPE, text=True, check=False)
    return done.returncode, done.stdout


def get(url: str) -> str:
    with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(url) as reply:
        return str(reply.read().decode())


class Pages(unittest.TestCase):
    def setUp(self) -> None:
        self.scratch = pathlib.Path(self.enterContext(tempfile.TemporaryDirectory()))
        options = webdriver.ChromeOptions()
        for flag in ('headless disable-gpu disable-quic no-first-run disable-sync '
                     'disable-background-networking disable-component-update '
                     'disable-dev-shm-usage window-size=1360,1220').split():
            options.add_argument(f'--{flag}')
        if os.geteuid() == 0:
            options.add_argument('--no-sandbox')
        self.browser = self.enterContext(
            webdriver.Chrome(service=Service(shutil.which('chromedriver')), options=options))

    def text(self, element: str) -> str:
        return str(self.browser.execute_script('return byId(arguments[0]).textContent', element))

    def count(self, selector: str) -> int:
        return len(self.browser.find_elements('css selector', selector))

    def wait_for(self, element: str, words: str) -> None:
        WebDriverWait(self.browser, 120).until(lambda _: words in self.text(element), words)

    def js(self, script: str, *arguments: object):
        return self.browser.execute_script(script, *arguments)

    def until(self, expression: str) -> None:
        WebDriverWait(self.browser, 120, 0.1).until(
            lambda _: self.js(f'return {expression}'), expression)

    def wait_for_refresh(self) -> None:
        self.until(f'newest.round > {self.js("return newest.round")}')

    def on_screen(self, element: str) -> bool:
        return bool(self.js('''
            const box = byId(arguments[0]).getBoundingClientRect();
            return box.height > 0 && box.top >= 0 && box.bottom <= innerHeight + 1;
        ''', element))

    def become_phone(self) -> None:
        self.browser.execute_cdp_cmd('Emulation.setDeviceMetricsOverride', {
            'width': 360, 'height': 740, 'deviceScaleFactor': 1.5, 'mobile': True})
        self.browser.execute_cdp_cmd('Emulation.setTouchEmulationEnabled',
                                     {'enabled': True, 'maxTouchPoints': 5})

    def touch(self, *steps: list[tuple[float, float]]) -> None:
        """Each step gives every finger's place."""
        kinds = ['touchStart', *['touchMove'] * (len(steps) - 1), 'touchEnd']
        for kind, fingers in zip(kinds, [*steps, []]):
            self.browser.execute_cdp_cmd('Input.dispatchTouchEvent', {
                'type': kind,
                'touchPoints': [{'x': x, 'y': y, 'id': i} for i, (x, y) in enumerate(fingers)]})

    @contextlib.contextmanager
    def watching(self, robots: int, **troubles: int) -> Iterator[str]:
        """A `leash watch` of a made-up relay. Set `self.state` to change what that says."""
        self.state = big_relay.state(robots, 0, **troubles)
        relay = big_relay.serve(lambda: self.state)
        with serving('watch', relay, '--listen', '127.0.0.1:0') as (url, self.watcher):
            self.browser.get(url)
            self.until(f'floor.robots.name.length === {robots}')
            yield url

    def click_first_robot(self) -> None:
        """With the real pointer. The floor is held still meanwhile, so that it cannot miss."""
        x, y = self.browser.execute_script('''
            floor.show = () => {};
            floor.from = floor.robots;
            const { x, y } = floor.pixels();
            return [x[0] - floor.canvas.clientWidth / 2, y[0] - floor.canvas.clientHeight / 2];
        ''')
        webdriver.ActionChains(self.browser, duration=0).move_to_element_with_offset(
            self.browser.find_element('id', 'floor'), x, y).click().perform()
        self.browser.execute_script('delete floor.show')

    def scenario(self, seconds: int, more: str) -> list[str]:
        (self.scratch / 'fleet.toml').write_text(FLEET.format(seconds=seconds, more=more))
        return [str(self.scratch / 'fleet.toml'), '--out', str(self.scratch / 'out')]

    def expect_sound(self, shot: str, origin: str) -> None:
        SHOTS.mkdir(parents=True, exist_ok=True)
        self.browser.save_screenshot(str(SHOTS / shot))
        self.assertEqual(self.browser.get_log('browser'), [])
        self.assertTrue(self.js('return document.body.scrollWidth <= visualViewport.width'))
        for url in self.browser.execute_script(
                'return performance.getEntriesByType("resource").map((entry) => entry.name)'):
            self.assertTrue(url.startswith(origin), url)

    def test_a_region_lists_its_worst_site_first_and_leads_to_each(self) -> None:
        states = {'leeds': big_relay.state(20, 0, judged=True),
                  'york': big_relay.state(30, 0, halted=30)}
        sites = [f'{name}={big_relay.serve(lambda name=name: states[name])}' for name in states]
        with serving('watch', *sites, '--listen', '127.0.0.1:0') as (url, _):
            self.browser.get(url)
            self.wait_for('cause', 'york: ')
            self.wait_for('shadow-servers', f'<i>gpu runs {big_relay.MODEL}.')
            self.assertEqual(self.count('#versions tr'), 3)
            self.expect_sound('region.png', url)
            self.browser.find_element('css selector', '#sites a').click()
            self.until('typeof floor === "object" && floor.robots?.name.length === 30')
            self.expect_sound('region-site.png', f'{url}sites/york/')

    def test_a_sites_page_names_its_site_and_finds_a_robot_by_its_printed_name(self) -> None:
        sites = [f'{name}={big_relay.serve(big_relay.moving(4))}' for name in ('leeds', 'york')]
        with serving('watch', *sites, '--listen', '127.0.0.1:0') as (url, _):
            self.browser.get(f'{url}sites/york')
            self.wait_for('site', 'york')
            self.assertIn('york', self.browser.title)
            name = big_relay.robot_name(1)
            self.browser.find_element('id', 'find').send_keys(f'york/{name}', Keys.ENTER)
            self.wait_for('robot', f'{name} is ')
            self.expect_sound('site.png', url)
            self.become_phone()
            self.expect_sound('site-phone.png', url)
            self.browser.find_element('id', 'site').click()
            self.until('document.getElementById("sites")?.textContent.includes("leeds")')

    def test_a_site_with_no_relay_leads_the_regions_page(self) -> None:
        hull = big_relay.serve(lambda: big_relay.state(4, 0, halted=2))
        york = big_relay.serve(lambda: b'')
        with serving('watch', f'hull={hull}', f'york={york}', '--listen', '127.0.0.1:0') as (
                url, _):
            self.browser.get(url)
            self.wait_for('sites', 'hull')
            self.assertIn('york: No relay answers', self.text('cause'))
            self.assertEqual(self.browser.find_element('css selector', '#sites a').text, 'york')

    def test_a_report_stands_alone_and_marks_its_faults(self) -> None:
        faults = KILL_SERVERS.format(at=3.9, which=0) + KILL_SERVERS.format(at=12, which='0-5')
        subprocess.run([LEASH, 'sim', *self.scenario(16, faults)], check=True,
                       stdout=subprocess.DEVNULL)
        report = (self.scratch / 'out/report.html').rename(self.scratch / 'alone.html')
        self.browser.get(report.as_uri())
        self.assertEqual(self.text('headline'), 'All five promises were kept.')
        self.assertIn('kill relays:0', self.text('metres'))
        self.assertEqual(self.count('rect.fault'), 9)
        self.assertEqual(self.count('path.series[d*=L]'), 3)
        self.assertEqual(self.browser.find_element('css selector', '#faults td').text,
                         '1. kill pool:0-5')
        self.expect_labels_on_their_faults()
        self.expect_sound('report.png', 'nothing')
        self.become_phone()
        self.browser.refresh()
        self.expect_labels_on_their_faults()
        self.assertTrue(self.js("""return [...document.querySelectorAll('.scroll')]
            .every((box) => box.scrollWidth <= box.clientWidth)"""))
        self.js('byId("metres").scrollIntoView()')
        self.expect_sound('report-phone.png', 'nothing')

    def test_a_reports_table_shows_every_fault_without_scrolling(self) -> None:
        faults = KILL_SERVERS.format(at=1, which=0) + 'for_s = 0.5\nevery_s = 1\n'
        subprocess.run([LEASH, 'sim', *self.scenario(30, faults)], check=True,
                       stdout=subprocess.DEVNULL)
        self.browser.get((self.scratch / 'out/report.html').as_uri())
        self.assertEqual(self.count('#faults .part'), 31)
        self.assertEqual(self.js('return byId("faults").scrollHeight'),
                         self.js('return byId("faults").clientHeight'))

    def test_a_report_marks_orders_and_gives_a_lasting_fault_its_own_end(self) -> None:
        more = (KILL_SERVERS.format(at=12, which=0) + KILL_SERVERS.format(at=20, which=1) +
                '[[orders]]\nat_s = 2\nfor_s = 6\nverb = "hold"\n')
        subprocess.run([LEASH, 'sim', *self.scenario(24, more)], check=True,
                       stdout=subprocess.DEVNULL)
        self.browser.get((self.scratch / 'out/report.html').as_uri())
        self.assertIn('hold all robots', self.text('metres'))
        self.assertIn('12–25', self.text('faults'))

    def fault_rows(self, faults: list[tuple[str, str, int, int]], *flags: str) -> list[list[str]]:
        """Of the report on a fleet that drives about 5.7 m/s. A fault is its kind, target, start
        and length."""
        text = FLEET.format(seconds=120, more='').partition('[[faults]]')[0]
        for kind, target, at, lasts in faults:
            text += f'[[faults]]\nkind = "{kind}"\ntarget = "{target}"\nat_s = {at}\n'
            text += f'for_s = {lasts}\n' + 'factor = 4\n' * (kind == 'slow')
        (self.scratch / 'fleet.toml').write_text(text)
        subprocess.run([LEASH, 'sim', self.scratch / 'fleet.toml', '--out', self.scratch / 'out',
                        *flags], check=True, stdout=subprocess.DEVNULL)
        self.browser.get((self.scratch / 'out/report.html').as_uri())
        rows = self.js('''return [...byId('faults').querySelectorAll('tr')].slice(1)
            .map((row) => [...row.children].map((cell) => cell.textContent))''')
        said = re.findall(r'at most ([\d,]+) ms', self.text('remark-list'))
        self.assertAlmostEqual(max(int(ms.replace(',', '')) for ms in said) / 1000,
                               max(float(row[4] or 0) for row in rows), delta=0.06)
        return list(rows)

    def test_a_report_ranks_faults_by_what_their_twins_drove(self) -> None:
        rows = self.fault_rows([('slow', 'pool', 40, 20), ('kill', 'pool', 55, 60)])
        self.assertEqual([row[0] for row in rows],
                         ['2 faults together', '1. kill pool', '2. slow pool'])
        self.assertAlmostEqual(int(rows[1][3]), 5.7 * 55, delta=40)

        rows = self.fault_rows([('kill', 'pool', 40, 30), ('kill', 'relays', 60, 30)])
        lost = {row[0].split()[-1]: int(row[3]) for row in rows}
        self.assertAlmostEqual(lost['relays'], 5.7 * 20, delta=25)
        self.assertAlmostEqual(float(rows[0][4]), 51, delta=2)

        rows = self.fault_rows([('kill', 'relays', 10, 60), ('pause', 'pickers:0', 90, 3)])
        self.assertEqual(rows[0][0], '1. kill relays')
        self.assertAlmostEqual(int(rows[0][3]), 5.7 * 60, delta=40)

    def test_an_outage_by_two_faults_at_once_comes_first_with_twins_or_without(self) -> None:
        faults = [('pause', 'pickers:0', 20, 3), ('kill', 'relays:steering', 50, 30),
                  ('kill', 'pool', 50, 30), ('pause', 'pickers:1', 100, 3)]
        first = self.fault_rows(faults)[0]
        self.assertEqual(first[:2], ['2 faults together', '50–80'])
        self.assertRegex(first[2], r'^5\.\d → 0\.\d$')
        self.assertAlmostEqual(int(first[3]), 5.7 * 30, delta=25)
        self.expect_sound('spells.png', 'nothing')
        self.assertEqual(self.fault_rows(faults, '--twins', 'none')[0], [*first[:3], '–', first[4]])
        self.assertIn('no such twin', self.browser.find_element('id', 'no-twin').text)

    def expect_labels_on_their_faults(self) -> None:
        """Each touches the line at its own fault's start, and no other label."""
        labels, onsets = self.js("""
            const all = (selector) => [...byId('metres').querySelectorAll(selector)];
            return [all('text.bad').map((text) => [parseInt(text.textContent), text.getBBox()]),
                    all('.onset').map((line) => line.x1.baseVal.value)];""")
        self.assertEqual(len(labels), 3)
        for place, box in labels:
            left, right = box['x'], box['x'] + box['width']
            self.assertLess(min(abs(left - onsets[place - 1]), abs(right - onsets[place - 1])), 5)
            self.assertEqual([place], [other for other, its in labels if its['y'] == box['y']
                                       and its['x'] < right and left < its['x'] + its['width']])

    def test_a_run_is_shown_live_and_the_page_says_when_it_ends(self) -> None:
        scenario = self.scenario(600, KILL_SERVERS.format(at=7, which='0-3'))
        with serving('run', *scenario) as (url, _):
            self.browser.get(url)
            self.wait_for('models', '</script><b>v1')
            self.wait_for('relays', 'relays:1')
            WebDriverWait(self.browser, 120).until(
                lambda browser: browser.execute_script('return floor.robots.name.length === 6'))
            self.click_first_robot()
            self.wait_for('robot', 'drive to')
            self.wait_for('timeline', 'Lease from frame')
            self.wait_for('timeline', 'Epoch')
            self.wait_for('cause', '4 of 6 servers are silent (stopped, dead or cut off)')
            self.assertEqual(self.text('verdict'), 'Fault')
            history = json.loads(get(url + 'fleet.json'))['history']
            self.assertTrue(0 < max(row['metres_per_s'] or 0 for row in history) < 6.02)
            self.expect_sound('run.png', url)
        self.js('scrollTo(0, 9999)')
        self.wait_for('cause', 's old')
        self.assertEqual(self.text('verdict'), 'Not known')
        self.assertTrue(self.on_screen('cause'))
        self.browser.save_screenshot(str(SHOTS / 'old.png'))

    def test_the_page_the_status_and_the_metric_give_one_verdict(self) -> None:
        with self.watching(40) as url:
            for troubles, title, level, code in (({}, 'Well', 'well', 0),
                                                 ({'short': True}, 'taking turns', 'short', 0),
                                                 ({'halted': 1}, 'Warning', 'warning', 4),
                                                 ({'dead_servers': 15}, 'Fault', 'fault', 5)):
                self.state = big_relay.state(40, 0, **troubles)
                self.until(f'newest.findings[0].level === "{level}"')
                self.wait_for('verdict', title)
                exit_status, text = status(url)
                self.assertEqual((exit_status, text.splitlines()[0].split(maxsplit=1)),
                                 (code, [level.upper(), self.text('cause')]))
                self.assertIn(f'leash_fleet_verdict{{level="{level}"}} 1', get(url + 'metrics'))

    def test_the_list_has_the_worst_first_and_keeps_clicks_focus_and_selection(self) -> None:
        with self.watching(60, halted=1, low_disks=40) as url:
            worst = self.browser.find_element('css selector', '#trouble-list button')
            name = worst.text
            self.assertIn('camera', self.js('return arguments[0].parentNode.textContent', worst))
            self.assertEqual(self.count('#trouble-list li'), 20)
            self.browser.find_element('id', 'show-all').click()
            self.until('byId("trouble-list").children.length === 41')
            self.assertEqual(len(json.loads(status(url, '--json', '--all')[1])['all_robots']), 60)

            self.js('arguments[0].focus(); getSelection().selectAllChildren(arguments[0])', worst)
            self.state = big_relay.state(60, 0, halted=3, low_disks=40)
            self.wait_for('trouble-count', '43')
            self.assertEqual(self.browser.switch_to.active_element, worst)
            self.assertEqual(self.js('return getSelection().toString()'), name)

            webdriver.ActionChains(self.browser).click_and_hold(worst).perform()
            self.wait_for_refresh()
            webdriver.ActionChains(self.browser).release().perform()
            self.wait_for('robot', f'{name} is halted')
            self.browser.refresh()
            self.wait_for('robot', f'{name} is halted')
            robot = json.loads(get(f'{url}robot.json?name={urllib.parse.quote(name)}'))
            self.assertEqual(robot, json.loads(get(url + 'robots.json'))[-1])
            manual = pathlib.Path('docs/monitoring.md').read_text()
            self.assertEqual([key for key in robot if f'`{key}`' not in manual], [])
            self.expect_sound('list.png', url)

    def test_fingers_scroll_the_page_pinch_the_floor_and_pick_a_robot(self) -> None:
        self.become_phone()
        with self.watching(40, dead_servers=15) as url:
            self.js('floor.canvas.scrollIntoView({ block: "center" })')
            view, scrolled = self.js('return [floor.view, scrollY]')
            self.touch(*[[(180 - 10 * i, 370), (200 + 10 * i, 370)] for i in range(1, 9)])
            self.until(f'floor.view.scale > 2 * {view["scale"]}')
            self.assertEqual(self.js('return [scrollY, visualViewport.scale]'), [scrolled, 1])
            self.browser.find_element('id', 'fit').click()

            name, x, y = self.js('''
                const [box, { x, y }] = [floor.canvas.getBoundingClientRect(), floor.pixels()];
                return [floor.robots.name[0], box.left + x[0], box.top + y[0]];''')
            self.touch([(x, y)])
            self.wait_for('robot', name)
            self.assertTrue(self.on_screen('robot') and self.on_screen('cause'))
            self.expect_sound('phone.png', url)

            self.touch(*[[(180, 380 - 20 * i)] for i in range(8)])
            self.until(f'scrollY > {scrolled} + 50')
            self.assertEqual(self.js('return floor.view'), view)

    def expect_in_view(self, name: str) -> None:
        """Its panel is open, and its place on the floor is neither off the canvas nor covered."""
        self.wait_for('robot', name)
        self.until(f'''((i, box, {{ x, y }}) =>
            document.elementFromPoint(box.left + x[i], box.top + y[i]) === floor.canvas)(
            floor.robots.name.indexOf({json.dumps(name)}), floor.canvas.getBoundingClientRect(),
            floor.pixels())''')

    def test_an_order_is_listed_and_its_area_drawn_until_it_is_lifted(self) -> None:
        shaded = """(({ width, height }) => floor.canvas.getContext('2d')
            .getImageData(0, 0, width, height).data.filter((part, i) => i % 4 === 3 && part > 0)
            .length / width / height)(floor.canvas)"""
        with self.watching(40) as url:
            self.assertFalse(self.on_screen('orders'))
            before, self.state = self.state, big_relay.state(40, 0, ordered=True)
            self.wait_for('orders-list', 'hold: robots within (0, 0) (400, 0) (400, 500) (0, 500). '
                          f'<i>night: “{big_relay.INSTRUCTION}” 1 of 2 robots obey. 00000000-7')
            self.assertTrue(self.on_screen('orders'))
            self.assertEqual(self.count('#orders img, #orders i'), 0)
            self.assertIn('not known to be obeyed by 1 robot: r271', status(url)[1])
            self.until(f'{shaded} > 0.15')
            self.expect_sound('orders.png', url)
            self.become_phone()
            self.expect_sound('orders-phone.png', url)
            self.state = before
            self.until(f'byId("orders").hidden && {shaded} < 0.05')

    def test_the_newest_order_comes_first_under_a_count_and_none_is_green_for_nobody(self) -> None:
        with self.watching(4, orders=11) as url:
            self.wait_for('orders', 'Orders in force: 11, with 1 hold')
            self.assertRegex(self.text('orders-list'), '^hold: all robots. : “reason 10”')
            self.assertEqual(self.count('#orders .good'), 0)
            self.expect_sound('many-orders.png', url)

    def test_each_robot_that_does_not_obey_is_listed_and_its_panel_names_the_order(self) -> None:
        with self.watching(4, ordered=True) as url:
            self.wait_for('orders-list', '1 of 2 robots obey')
            self.browser.find_element('css selector', '#orders summary').click()
            self.wait_for_refresh()
            self.browser.find_element('css selector', '#orders button').click()
            self.wait_for('robot', 'Not known to obey: 00000000-7 (hold)')
            self.assertIn('r271', self.text('robot'))
            self.expect_sound('disobedient.png', url)

    def test_versions_and_shadows_stand_side_by_side(self) -> None:
        cells = '''return [...document.querySelectorAll(`#${arguments[0]} tr`)].slice(1)
            .map((row) => [...row.cells].map((cell) => cell.textContent).join('|'))'''
        with self.watching(40) as url:
            self.assertTrue(self.js('return byId("versions").hidden && byId("shadows").hidden'))
            self.state = big_relay.state(40, 0, judged=True)
            self.wait_for('shadow-servers', f'<i>gpu runs {big_relay.MODEL}.')
            self.assertEqual(self.js(cells, 'versions'), [
                f'{big_relay.MODEL}|2|1.00|2,000|0|0.0|–|3|9',
                'v1|2|1.00|3,000|120|120.0|30.0|0|1'])
            self.assertEqual(self.js(cells, 'shadows'),
                             [f'{big_relay.MODEL}|v1|200|2%|0%|0.010|0.850|98%'])
            self.assertIn('finished 0 tasks under the model version', status(url)[1])
            self.js('byId("shadows").scrollIntoView()')
            self.expect_sound('versions.png', url)
            self.become_phone()
            self.expect_sound('versions-phone.png', url)

    def test_a_short_pool_keeps_its_line_and_opens_the_robots_that_wait(self) -> None:
        with self.watching(40, short=True, halted=1, held=2) as url:
            self.wait_for('verdict', 'Warning')
            words = self.text('pool-words')
            self.assertIn('20 servers, with plans that expire after 500 ms. About 70 would', words)
            longest = self.browser.find_element('css selector', '#pool button')
            self.assertIn(f'{words} Longest wait: {longest.text}, 38 s.', status(url)[1])
            self.assertIn('held in traffic for 90 s', self.text('paused-list'))
            self.assertIn('held in traffic for 90 s', status(url)[1])
            self.js('floor.move({ factor: 30 })')
            longest.click()
            self.expect_in_view(longest.text)
            self.expect_sound('short.png', url)

    def test_the_page_names_a_short_version_and_a_relays_own_pause(self) -> None:
        with self.watching(40, short=True, pinned=True):
            self.wait_for('pool-words', 'v1')
            self.assertNotIn('would carry', self.text('pool-words'))
            self.state = big_relay.state(40, 0, dead_servers=20, just_woke=True)
            self.wait_for('cause', 'has just woken from a pause')
            self.assertNotIn('dead or cut off', self.js('return document.body.innerText'))

    def test_the_banner_names_a_slowed_model_a_cut_off_relay_and_dropped_tasks(self) -> None:
        with self.watching(40, short=True, slowed=True) as url:
            self.wait_for('cause', 'a call takes 400 ms, and took 100 ms')
            self.assertNotIn('would carry', self.text('pool-words'))
            self.expect_sound('slowed.png', url)
            self.state = big_relay.state(40, 0, signed_off=True)
            self.wait_for('cause', '40 of 40 robots signed off with unfinished tasks')
            self.assertEqual(self.text('verdict'), 'Warning')
            self.expect_sound('signed-off.png', url)
            for scheme in 'light', 'dark':
                self.browser.execute_cdp_cmd('Emulation.setEmulatedMedia', {
                    'features': [{'name': 'prefers-color-scheme', 'value': scheme}]})
                self.assertGreater(self.js(CONTRAST, 'i.signed_off'), 3)
        relays = [big_relay.serve(lambda: big_relay.state(4, 0)),
                  big_relay.serve(big_relay.cut_off_relay)]
        with serving('watch', *relays, '--listen', '127.0.0.1:0') as (url, _):
            self.browser.get(url)
            self.wait_for('cause', 'cut off from every robot, server and other relay: lonely')
            self.assertIn('cut off', self.text('relays'))

    def test_no_robots_are_not_green_and_old_missed_ticks_are_no_trouble(self) -> None:
        with self.watching(40, missing_ticks=30, limited=2) as url:
            self.wait_for('notes-count', '30, 2 under a speed limit')
            self.assertEqual(self.text('verdict'), 'Well')
            self.assertNotIn('in trouble', self.js('return document.body.innerText'))
            self.browser.find_element('css selector', '#notes-list button').click()
            self.wait_for('robot', 'limited to 0.3 m/s; missed 1 tick since')
            self.assertRegex(self.text('robot'), r'0\.50 m/s, at x [\d.]+ m and y [\d.]+ m')
            self.expect_sound('notes.png', url)
        servers = big_relay.field(1, big_relay.field(5, big_relay.field(1, 's')))
        with serving('watch', big_relay.serve(lambda: servers), '--listen', '127.0.0.1:0') as (
                url, _):
            self.browser.get(url)
            self.wait_for('cause', 'no robot is connected')
            self.assertEqual((self.text('verdict'), status(url)[0]), ('Not known', 4))

    def test_a_held_robot_that_rolls_is_shown_at_its_odometrys_speed(self) -> None:
        with self.watching(4, held=4, rolling=1):
            self.js('pick(floor.robots.name[0])')
            self.wait_for('robot', 'epoch')
            self.assertRegex(self.text('robot'), r'0\.40 m/s.* by its odometry.* boot: 7 m')
            self.js('pick(floor.robots.name[1])')
            self.wait_for('robot', 'by its commands')

    def test_escape_ends_a_search_before_it_closes_the_robot(self) -> None:
        with self.watching(40):
            find = self.browser.find_element('id', 'find')
            find.send_keys('b>7', Keys.ENTER)
            self.wait_for('robot', big_relay.robot_name(7))
            find.send_keys('b>1', Keys.ESCAPE)
            hidden = 'return [byId("matches").hidden, byId("picked").hidden]'
            self.assertEqual(self.js(hidden), [True, False])
            find.send_keys(Keys.ESCAPE)
            self.assertEqual(self.js(hidden), [True, True])

    def test_what_a_finger_can_press_is_44_pixels_high(self) -> None:
        self.become_phone()
        with self.watching(40, short=True, halted=1, held=2, limited=1) as url:
            self.js('pick(floor.robots.name[0])')
            self.wait_for('robot', 'epoch')
            sizes = self.js('''return [...document.querySelectorAll('button, input')]
                .filter((one) => one.offsetWidth > 0)
                .map((one) => Math.min(one.offsetWidth, one.offsetHeight))''')
            self.assertGreater(len(sizes), 10)
            self.assertGreaterEqual(min(sizes), 44)
            self.expect_sound('targets-phone.png', url)

    def test_search_takes_arrow_keys_and_stays_above_a_phones_panel(self) -> None:
        self.become_phone()
        with self.watching(40, short=True) as url:
            find = self.browser.find_element('id', 'find')
            find.send_keys('b>1', Keys.DOWN, Keys.DOWN, Keys.DOWN, Keys.UP, Keys.ENTER)
            self.expect_in_view(big_relay.robot_name(11))
            find.send_keys('b>2', Keys.UP)
            self.js('byId("find").scrollIntoView({ block: "center" })')
            self.assertEqual(self.js('''return [...byId('matches').children].filter((match) => {
                const { left, top } = match.getBoundingClientRect();
                return document.elementFromPoint(left + 9, top + 9) === match;
            }).length'''), 7)
            self.expect_sound('search-phone.png', url)
            find.send_keys(Keys.ENTER)
            self.expect_in_view(big_relay.robot_name(24))
            self.expect_sound('found-phone.png', url)

    def test_a_robot_that_is_tapped_low_on_the_floor_is_not_covered(self) -> None:
        self.become_phone()
        with self.watching(40):
            self.browser.find_element('id', 'find').send_keys('b>39')
            name, x, y = self.js('''
                const { x, y } = floor.pixels();
                const i = y.indexOf(Math.max(...y));
                scrollBy(0, floor.canvas.getBoundingClientRect().top + y[i] - innerHeight + 40);
                const box = floor.canvas.getBoundingClientRect();
                return [floor.robots.name[i], box.left + x[i], box.top + y[i]];''')
            self.assertGreater(y, 600)
            self.touch([(x, y)])
            self.expect_in_view(name)
            self.assertTrue(self.js('return byId("matches").hidden'))

    def test_a_robot_that_is_picked_shows_its_last_half_minute_at_once(self) -> None:
        with self.watching(4) as url:
            self.js('pick(floor.robots.name[0])')
            self.wait_for('timeline', 'Lease from frame')
            marks, plans = self.js('''
                const all = (selector) => [...byId('timeline').querySelectorAll(selector)];
                return [all('text').map((text) => [text.textContent, text.getAttribute('x')]),
                        all('.plan').map((bar) => [bar.textContent, bar.x.baseVal.value])];''')
            start, now = (float(dict(marks)[label]) for label in ('-30 s', '0 s'))
            shown = {int(re.findall(r'\d+', title)[0]): x for title, x in plans}
            self.assertLessEqual(set(range(100, 30_000, 100)), set(shown))
            for ago_ms, x in shown.items():
                self.assertAlmostEqual(x, now - (now - start) * ago_ms / 30_000, delta=1)
            self.expect_sound('timeline.png', url)

    def test_a_silent_robots_epoch_ends_where_it_was_last_heard(self) -> None:
        with self.watching(4):
            self.js('pick(floor.robots.name[0])')
            self.wait_for('robot', 'epoch')
            heard, silent = self.js('''return [0, 5].map((silentS) => {
                const event = { kind: 'attached', ago_s: 10, epoch: 1, relay: 'a', frame: 0 };
                new Timeline('timeline').show([event], silentS);
                return byId('timeline').querySelector('.epoch').width.baseVal.value;
            })''')
            self.assertAlmostEqual(silent / heard, 0.5, 2)

    def test_plots_have_a_gap_where_the_watcher_was_frozen(self) -> None:
        strokes = 'byId("metres").querySelector(".series").getAttribute("d").split("M")'
        with self.watching(40):
            self.wait_for_refresh()
            before = self.js(f'return {strokes}.length')
            self.watcher.send_signal(signal.SIGSTOP)
            try:
                self.wait_for('verdict', 'Not known')
                self.js('pick(floor.robots.name[0])')
                self.wait_for('robot', 'The watcher does not answer.')
            finally:
                self.watcher.send_signal(signal.SIGCONT)
            self.until(f'{strokes}.length > {before} && {strokes}.at(-1).includes("L")')

    def test_ten_thousand_robots_whose_names_look_like_markup(self) -> None:
        relay = big_relay.serve(big_relay.moving(10_000))
        with serving('watch', relay, '--listen', '127.0.0.1:0') as (url, _):
            self.browser.get(url)
            self.wait_for('legend', '2,500 driving')
            self.browser.find_element('id', 'floor').click()
            self.wait_for('robot', big_relay.INSTRUCTION)
            self.browser.find_element('id', 'find').clear()
            self.browser.find_element('id', 'find').send_keys('B>777')
            self.wait_for('matches', big_relay.robot_name(7770))
            self.browser.find_element('id', 'find').send_keys('\n')
            self.wait_for('robot', big_relay.robot_name(777))
            self.wait_for('robot', big_relay.INSTRUCTION)
            self.assertIn(big_relay.MODEL, self.text('models'))
            self.assertIn('<i>relay', self.text('relays'))
            self.assertEqual(self.count('main img, main script, #relays i'), 0)
            gaps = self.browser.execute_async_script(FRAME_GAPS)
            print(f'{1000 * len(gaps) / sum(gaps):.0f} frames a second, longest {gaps[-1]:.0f} ms')
            self.expect_sound('large.png', url)


if __name__ == '__main__':
    unittest.main()
