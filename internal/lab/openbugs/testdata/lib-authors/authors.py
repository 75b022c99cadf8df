"""lib-known's harness, with this folder's app. It needs Go, and GROUPLOG_SOURCE."""
import os, sys
HERE = os.path.dirname(os.path.realpath(__file__))
sys.dont_write_bytecode = True
sys.path.insert(0, HERE + "/../lib-known")
import harness
from harness import *
harness.LIB = HERE


def users(device="tablet", prefix=""):
    for user in "ana", "ben":
        must("token", "issue", device, "--user", user, "--read", "*/*", "--write", "*/*", "--out", prefix + user + ".json")


def sign(app, user, delay=0, fails=False): app.tell("token", {"Profile": user + ".json", "Delay": delay, "Fails": fails})
def put(app, id): app.tell("put", {"ID": id})
def authors(): return {c["id"]: c.get("author") for c in lines(run("office", "feed", "--json", "--type", "order")) if "id" in c}


def opened(store, *earlier):
    """An app whose store these users have synced in turn."""
    app = App("ana", store)
    app.tell("need")
    for user in earlier:
        sign(app, user)
        app.tell("sync")
    return app
