"""`tessel dashboard` over HTTP, and its page in headless Chromium."""

import contextlib
import json
import os
import re
import shutil
import signal
import stat
import sys
import urllib.error
import urllib.request

import pytest
from playwright.sync_api import expect, sync_playwright
from prometheus_client.parser import text_string_to_metric_families

from tests.support.clusters import running_cluster
from tests.support.commands import TESSEL, TIMEOUT_SECONDS, Command, wait_until
from tests.support.scripts import EMBEDDED, write_files

NAME = '<img src=x onerror="document.title=1"> \\ "run"\nof mine'
SCRIPT = """
    import time
    from tessel import task, untracked

    @task
    def work(seconds):
        time.sleep(seconds)
        return bytes(2000)

    results = [work(0), work(0), work(0), work(600)]
"""
LARGE_CLUSTER = """
import math, random, time
from tessel.cli.web.server import serve
from tessel.cli.web.view import Head, Job, Node, View
from tessel.protocol.insight import Insight, Limit

def look():
    nodes = [
        Node(f"node{i}", f"rack{i // 40}-{i % 40}", i % 97 != 5, i == 300, 64,
             min(64, random.randrange(120)), 45 * 10**9 + i * 10**7, 10**11)
        for i in range(800)
    ]
    problem = "the script syncs here again and again, and submits nothing while it waits"
    limit = Limit("sync_in_loop", "/home/a/run.py:41", "", 0.4, 0.3, problem, "Move it.")
    jobs = [
        Job(f"{random.Random(i).getrandbits(128):032x}", f"/home/user{i}/ensemble.py --seed {i}",
            f"user{i}", "running" if i < 28 else "stopped", 3_000_000, 99_991 * i, 1700, i % 9 // 8,
            Insight(9e3, 51200, 1700, 170, 600.0 * (30 - i), 4e3, "window", 1, 10**12, 900,
                    i % 11 // 10, [limit][: i % 4 // 3]) if i < 28 else None, 10**12)
        for i in range(30)
    ]
    return View([Head(f"head{i}", True) for i in range(3)], nodes, jobs, True)

serve(look, "a made-up cluster", "127.0.0.1", 0, None)
"""


class Dashboard:
    def __init__(self, command):
        command.wait_for(lambda: "Metrics" in command.stdout, "the address")
        self.page = re.search(r"http://\S+", command.stdout)[0]
        self.address, self.token = self.page.split("/#token=")

    def get(self, path, token=None):
        headers = {"Authorization": f"Bearer {self.token if token is None else token}"}
        request = urllib.request.Request(self.address + path, headers=headers)
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request) as response:
            return response.read().decode()

    def metrics(self):
        families = text_string_to_metric_families(self.get("/metrics"))
        return {family.name: family.samples for family in families}


@contextlib.contextmanager
def dashboard(*words):
    with Command([TESSEL, "dashboard", *words]) as command:
        yield Dashboard(command)
        command.interrupt()
        assert (command.wait(), command.stderr) == (0, "")


@pytest.fixture
def page():
    """A browser's tab, which must see no error and ask nothing of any other address."""
    chromium = shutil.which("chromium")
    if chromium is None:
        pytest.skip("Chromium is not installed")
    expect.set_options(timeout=1000 * TIMEOUT_SECONDS)
    with sync_playwright() as playwright:
        browser = playwright.chromium.launch(executable_path=chromium, args=["--disable-quic"])
        tab, errors, requests = browser.new_page(viewport={"width": 1400, "height": 1000}), [], []
        tab.on("pageerror", lambda error: errors.append(error))
        tab.on("request", lambda request: requests.append(request.url))
        yield tab
        browser.close()
    assert not errors
    assert all(url.startswith("http://127.0.0.1:") for url in requests)


def test_data_needs_the_token_and_a_token_file_keeps_it(tmp_path):
    with dashboard("--token-file", tmp_path / "token") as first:
        assert first.address.startswith("http://127.0.0.1:")
        assert json.loads(first.get("/state"))["view"]["jobs"] == []
        for path in "/state", "/metrics":
            for token in "", first.token[:-1], "é":
                with pytest.raises(urllib.error.HTTPError, match="401"):
                    first.get(path, token)
    assert stat.S_IMODE((tmp_path / "token").stat().st_mode) == 0o600
    with dashboard("--token-file", tmp_path / "token") as second:
        assert second.token == first.token
    (tmp_path / "token").write_text("\n")
    with Command([TESSEL, "dashboard", "--token-file", tmp_path / "token"]) as refused:
        assert refused.wait() == 1
        assert "must hold one token" in refused.stderr


@pytest.mark.parametrize("mode", [0o644, 0o620])
def test_a_token_file_that_others_can_use_is_refused(tmp_path, mode):
    (file := tmp_path / "token").write_text("t" * 32)
    file.chmod(mode)
    with Command([TESSEL, "dashboard", "--token-file", file]) as refused:
        assert refused.wait() == 1 and "other users can" in refused.stderr, str(refused)


def test_metrics_follow_an_embedded_job(tmp_path):
    write_files(tmp_path, {"script.py": SCRIPT})
    with EMBEDDED.start(tmp_path, options=["--job", NAME]), dashboard() as served:

        def values(name):
            return [sample.value for sample in served.metrics()[name]]

        wait_until(lambda: values("tessel_job_done_tasks") == [3], "three tasks to be done")
        wait_until(lambda: sum(values("tessel_node_busy_slots")) == 1, "one busy slot")
        assert served.metrics()["tessel_job_up"][0].labels["name"] == NAME
        assert values("tessel_node_slots") == [2, 2]
        assert values("tessel_job_short_packs") == [0]
        assert sum(values("tessel_node_stored_bytes")) >= 2 * 3 * 2000
        assert sum(values("tessel_job_stored_bytes")) >= 2 * 3 * 2000


def test_the_page_follows_a_cluster(tmp_path, page):
    write_files(tmp_path, {"script.py": SCRIPT})
    with (
        running_cluster(tmp_path / "cluster") as cluster,
        cluster.runner.start(tmp_path, options=["--job", NAME]),
        dashboard("--cluster", cluster.folder) as served,
    ):
        page.goto(served.address)
        expect(page.locator("#alert")).to_contain_text("Open the whole address")
        page.goto(served.page)
        job = page.locator("#jobs tbody tr")
        expect(job).to_contain_text("3 / 4")
        expect(job).to_contain_text(NAME)
        expect(job).to_contain_text("script.py:9: there are fewer tasks than slots")
        assert (page.locator("img").count(), page.title()) == (0, "Tessel")
        expect(page.locator(".tile", has_text="Slots in use")).to_contain_text("1 of 4")
        os.kill(cluster.status()["nodes"][1]["pid"], signal.SIGKILL)
        expect(page.locator("#nodes tbody tr").first).to_contain_text("down")
        expect(page.locator(".tile", has_text="Packs short").locator("b.bad")).to_be_visible()
        page.screenshot(path=tmp_path / "page.png", full_page=True)


def test_the_page_copes_with_800_nodes_and_30_jobs(tmp_path, page):
    with Command([sys.executable, "-c", LARGE_CLUSTER]) as command:
        page.goto(Dashboard(command).page)
        expect(page.locator("#jobs tbody tr")).to_have_count(30)
        expect(page.locator("#map div")).to_have_count(800)
        expect(page.locator("#slots .line")).to_have_attribute("points", re.compile(r"\S+ \S+ \S+"))
        page.screenshot(path=tmp_path / "page.png", full_page=True)
        assert page.evaluate("document.documentElement.scrollWidth <= innerWidth")
        page.fill("#filter", "DOWN")
        expect(page.locator("#nodes tbody tr")).to_have_count(9)
        page.locator("#map div").nth(799).click()
        expect(page.locator("#nodes tbody tr")).to_contain_text(["node799"])
    expect(page.locator("#alert")).to_contain_text("does not answer")
