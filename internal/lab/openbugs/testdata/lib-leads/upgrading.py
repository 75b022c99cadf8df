"""A rolling upgrade of the nodes that harness has started."""
from harness import *


def upgrade(new, names):
    for name in names:
        must("status", "--wait")
        stop(name)
        state["binary"] = new
        start(name)
    must("status", "--wait")
    until(lambda: "UPGRADE" not in must("status"), 30) or broken("the upgrade did not end")
