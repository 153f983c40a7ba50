"""The page of `leash desk` in Chromium, with a real robot behind a delayed link."""
import http.client
import os
import re
import shutil
import urllib.parse

import pytest
from selenium import webdriver
from selenium.webdriver.chrome.service import Service
from selenium.webdriver.common.keys import Keys

from rig import LEASH, need, now, wait_for
from rig.orders import serve, stand

FLAGS = ("headless disable-gpu disable-quic no-first-run disable-sync disable-dev-shm-usage "
         "disable-background-networking disable-component-update window-size=1200,800").split()
PAD = """navigator.getGamepads = () => [null, {mapping: 'standard', axes: [0, 0.6],
    buttons: [0, 1, 2, 3, 4, 5].map((i) => ({pressed: i === arguments[0]}))}]"""


@pytest.fixture
def browser():
    options = webdriver.ChromeOptions()
    for flag in FLAGS + ["no-sandbox"] * (os.geteuid() == 0):
        options.add_argument(f"--{flag}")
    with webdriver.Chrome(service=Service(shutil.which("chromedriver")), options=options) as one:
        yield one


def start_desk(site, *words):
    site.issue("ana", "operator")
    site.spawn("desk", LEASH, "desk", *words, "--key", "ana.key", "--relay", site.dialled[0])
    need(wait_for(lambda: "\n" in site.said("desk"), 30), "the desk did not start")
    return re.search(r"http://\S+", site.said("desk"))[0]


def test_a_person_drives_a_robot_out_from_the_page(far_site, browser):
    site = far_site
    serve(site)
    robot = site.robot(task="<b>go</b>").drives()
    browser.get(start_desk(site))

    def element(name):
        return browser.find_element("id", name)

    def says(name, words):
        return wait_for(lambda: words in element(name).text, 60)

    def reverses():
        start = now()
        return wait_for(lambda: -0.02 * sum(tick[1] for tick in robot.ticks(start)) > 0.2, 60)

    def rests():
        start = now()
        return wait_for(lambda: [tick[1] for tick in robot.ticks(start)[-50:]] == [0] * 50, 60)

    assert says("state", "Choose a robot")
    element("robot").send_keys(robot.name + Keys.ENTER)
    assert says("state", "Looking at robot-1") and says("age", "old") and says("task", "<b>go</b>")
    element("take").click()
    assert says("state", "You have robot-1")
    assert rests()
    taken = now()

    webdriver.ActionChains(browser).key_down(Keys.DOWN).perform()
    assert reverses()
    # The tab freezes with the key down. Its last picture was taken before that.
    browser.execute_script("for (const end = Date.now() + 3000; Date.now() < end;);")
    thawed = now()
    assert robot.ticks(thawed - 2, thawed - 1) and robot.metres(thawed - 2, thawed - 1) == 0
    assert reverses()
    site.delay = 0.3
    assert says("obstacle", "the link is too slow") and rests()
    site.delay = 0.05
    assert reverses()
    webdriver.ActionChains(browser).key_up(Keys.DOWN).perform()
    assert rests()

    browser.execute_script(PAD, 0)
    assert stand(robot, seconds=1)
    browser.execute_script(PAD, 5)
    assert reverses()
    browser.refresh()
    assert says("state", "You have robot-1") and rests()
    assert max(tick[1] for tick in robot.ticks(taken)) == 0
    element("hand-back").click()
    assert says("news", "handed back")
    robot.drives()
    assert not [line for line in browser.get_log("browser") if line["level"] == "SEVERE"]


def test_only_the_page_with_the_secret_gets_a_link(site):
    url = urllib.parse.urlsplit(start_desk(site))

    def status(path, host=url.netloc, origin=None):
        connection = http.client.HTTPConnection(url.netloc)
        connection.request("GET", path, headers={
            "Host": host, "Origin": origin or f"http://{host}", "Connection": "Upgrade",
            "Upgrade": "websocket", "Sec-WebSocket-Version": "13",
            "Sec-WebSocket-Key": "AAAAAAAAAAAAAAAAAAAAAA=="})
        reply = connection.getresponse()
        assert reply.status == 101 or url.fragment.encode() not in reply.read()
        return reply.status

    link = f"/link?{url.fragment}"
    assert url.hostname == "127.0.0.1" and len(url.fragment) == 32
    assert status(link) == 101 and status("/") == status("/desk.js") == 200
    assert status("/link") == status("/link?" + "0" * 32) == status(link[:-1]) == 403
    assert status(link, origin="http://localhost:1") == status(link, origin="null") == 403
    assert status(link, host="another.invalid") == status("/", host="another.invalid") == 403
