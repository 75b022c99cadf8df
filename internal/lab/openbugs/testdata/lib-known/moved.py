"""Shared by the checks of calls that fail on a moved record, and reach the office's list."""
from harness import *


def grant(name, read="north/*", write="north/*", out=None):
    must("token", "issue", name, "--read", read, "--write", write, "--out", (out or name) + ".json")


def order_17(scope="north/*"):
    """Starts a node with one order in the north, and has ana's tablet download it."""
    cluster(1)
    expect(api("PUT", record("17"), {"fields": {"status": "open", "hours": 0, "crew": "a"}}))
    grant("ana", scope, scope)
    on_tablet("ana", "sync", "north/order")


def on_tablet(user, *args): return good(tablet(user, *args, store="ana.db"))
def claim(): on_tablet("ana", "patch", "north", "order", "17", "status=claimed", "--if", "status=open")
def move(to, source="north"): expect(api("POST", record("17", source) + "/move", {"to": to}))
def fields(region): return get(record("17", region))["fields"]
def refused(): return get("refused")["refused"] or []
def review(item): return api("POST", "refused/%s/%s/apply" % (item["region"], item["id"]))
def dismiss(item): return api("DELETE", "refused/%s/%s" % (item["region"], item["id"]))
def summary(): return [(item["reason"]["code"], item["author"], item["edits"][0]["op"]) for item in refused()]


def apply_all():
    for item in refused():
        review(item)


def erase(sync):
    """Orders ana's tablet erased, and syncs it until it is."""
    must("device", "erase", "ana")
    if not until(lambda: "erased" in sync().stderr, 30, 1):
        broken("the tablet was not erased")


def sync_without_receipt(user, listed):
    """Syncs, and kills the app once the office lists so many calls, before the reply that says so has reached it."""
    def look():
        if len(refused()) >= listed:
            app.kill()
        else:
            link.steps.append((1, look, False))
    link = Link((1, look, False))
    app = subprocess.Popen([state["binary"], *device(user, link.port, "ana.db"), "sync"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    if app.wait(60) != -signal.SIGKILL:
        broken("the sync was not cut")


def restore(backup):
    kill("n1")
    command = "restore", backup, address("n1"), "--dir", "restored"
    must(*command, "--keys-only")
    state["dir"] = "restored"
    start("n1")
    must(*command)
