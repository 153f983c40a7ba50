"""The live page and report.html, in Chromium. Screenshots are left in build-checks/pages."""

import contextlib
import os
import pathlib
import re
import shutil
import subprocess
import tempfile
import unittest
from collections.abc import Iterator

from selenium import webdriver
from selenium.webdriver.chrome.service import Service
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
'''
FRAME_GAPS = '''
const [done, times] = [arguments[0], []];
requestAnimationFrame(function next(time) {
  if (times.push(time) < 2 || time < times[0] + 5000) return requestAnimationFrame(next);
  done(times.slice(1).map((later, i) => later - times[i]).sort((a, b) => a - b));
});
'''


@contextlib.contextmanager
def serving(*arguments: str) -> Iterator[str]:
    """Runs a command of leash's, and gives the address that it prints."""
    with subprocess.Popen([LEASH, *arguments], stderr=subprocess.PIPE, text=True) as process:
        try:
            assert process.stderr
            yield next(url for line in process.stderr for url in re.findall(r'http://\S+', line))
        finally:
            process.terminate()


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

    def scenario(self, seconds: int) -> list[str]:
        (self.scratch / 'fleet.toml').write_text(FLEET.format(seconds=seconds))
        return [str(self.scratch / 'fleet.toml'), '--out', str(self.scratch / 'out')]

    def expect_sound(self, shot: str, origin: str) -> None:
        SHOTS.mkdir(parents=True, exist_ok=True)
        self.browser.save_screenshot(str(SHOTS / shot))
        self.assertEqual(self.browser.get_log('browser'), [])
        for url in self.browser.execute_script(
                'return performance.getEntriesByType("resource").map((entry) => entry.name)'):
            self.assertTrue(url.startswith(origin), url)

    def test_a_report_stands_alone_and_marks_its_faults(self) -> None:
        subprocess.run([LEASH, 'sim', *self.scenario(10)], check=True, stdout=subprocess.DEVNULL)
        report = (self.scratch / 'out/report.html').rename(self.scratch / 'alone.html')
        self.browser.get(report.as_uri())
        self.assertEqual(self.text('headline'), 'All five promises were kept.')
        self.assertIn('kill relays:0', self.text('metres'))
        self.assertEqual(self.count('rect.fault'), 3)
        self.assertEqual(self.count('path.series[d*=L]'), 3)
        self.expect_sound('report.png', 'nothing')

    def test_a_run_is_shown_live_and_the_page_says_when_it_ends(self) -> None:
        with serving('run', *self.scenario(600)) as url:
            self.browser.get(url)
            self.wait_for('models', '</script><b>v1')
            self.wait_for('relays', 'relays:1')
            WebDriverWait(self.browser, 120).until(
                lambda browser: browser.execute_script('return floor.robots.name.length === 6'))
            self.click_first_robot()
            self.wait_for('robot', 'drive to')
            self.wait_for('timeline', 'Lease from frame')
            self.wait_for('timeline', 'Epoch')
            self.expect_sound('run.png', url)
        self.wait_for('link', 'does not answer')

    def test_ten_thousand_robots_whose_names_look_like_markup(self) -> None:
        with serving('watch', big_relay.serve(10_000), '--listen', '127.0.0.1:0') as url:
            self.browser.get(url)
            self.wait_for('legend', '2,500 driving')
            self.browser.find_element('id', 'floor').click()
            self.wait_for('robot', big_relay.INSTRUCTION)
            self.browser.find_element('id', 'find').clear()
            self.browser.find_element('id', 'find').send_keys(big_relay.robot_name(7) + '\n')
            self.wait_for('robot', big_relay.robot_name(7))
            self.wait_for('robot', big_relay.INSTRUCTION)
            self.assertIn(big_relay.MODEL, self.text('models'))
            self.assertIn('<i>relay', self.text('relays'))
            self.assertEqual(self.count('main img, main script, #relays i'), 0)
            gaps = self.browser.execute_async_script(FRAME_GAPS)
            print(f'{1000 * len(gaps) / sum(gaps):.0f} frames a second, longest {gaps[-1]:.0f} ms')
            self.expect_sound('large.png', url)


if __name__ == '__main__':
    unittest.main()
