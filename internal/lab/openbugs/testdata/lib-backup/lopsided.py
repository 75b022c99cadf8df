"""On top of disaster.py: two sites of two nodes, of which n4 will miss a move, and then be the last to have some regions."""
from disaster import *

REGIONS = ["g%d" % i for i in range(8)]  # enough that one is only n4's, and the next only n3's


def after(region): return REGIONS[(REGIONS.index(region) + 1) % len(REGIONS)]
def move(id, source, to): expect(answer("POST", record(id, source) + "/move", {"to": to}, headers={"Idempotency-Key": id + to}))
def hours(id, region): return expect(answer("GET", record(id, region), node="n3"))["fields"]["hours"]


def two_sites():
    """Each region has a record with 10 hours, whose id is the region's name."""
    must("init", *(address(n) + "@" + site for n, site in (("n1", "a/1"), ("n2", "a/2"), ("n3", "b/1"), ("n4", "b/2"))), "--shards", "8", "--copies", "3", "--keys-only")
    start("n1", "n2", "n3", "n4")
    must("init")
    must("status", "--wait")
    state["token"] = must("token", "issue", "office", "--read", "*/*", "--write", "*/*").strip()
    state["tls"] = ssl.create_default_context(cafile="grouplog-cluster/ca.pem")
    state["tls"].verify_flags &= ~ssl.VERIFY_X509_STRICT
    for region in REGIONS:
        put(region, region, hours=10)
        for node in "n3", "n4":
            expect(answer("GET", record(region, region), node=node))


def lose_first_site(meanwhile=lambda: None):
    for region in REGIONS:
        expect(answer("GET", "tables/%s/order/records" % region, node="n3"))
    kill("n1", "n2")
    meanwhile()
    if "n4" not in running:
        start("n4")
    until(lambda: run("recover", "n3", "n4", "--accept-outdated-access", "--hold-tablets=false").returncode == 0, 60, 1) or broken("recover fails")


def on(user, *args, store="shared.db"): return run("device", "--profile", user + ".json", "--store", store, *args)


def shared_tablet():
    for user in "ana", "ben":
        must("token", "issue", "tablet", "--user", user, "--read", "*/*", "--write", "*/*", "--out", user + ".json")
    good(on("ana", "sync", *(region + "/order" for region in REGIONS)))
