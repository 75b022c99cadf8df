"""Adds to the harness a PostgreSQL that publishes order 1 to the region north, and takes requests."""
import glob, os, shutil, signal, subprocess, sys, time

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "lib-store"))
from harness import *

SCHEMA = """CREATE TABLE work_order (id int PRIMARY KEY, hours numeric, photo jsonb); INSERT INTO work_order VALUES (1, 0);
CREATE FUNCTION apply(text, text, timestamptz, text, edits jsonb) RETURNS void LANGUAGE sql AS $$
UPDATE work_order SET hours = hours + coalesce((edits->0->'fields'->>'hours')::numeric, 0), photo = coalesce(edits->0->'fields'->'photo', photo) $$"""
CONFIG = """publish = [{ table = "work_order", type = "order", region = "'north'", columns = ["hours", "photo"] }]
requests = { function = "apply" }"""


def publish():
    initdb = os.path.realpath(shutil.which("initdb") or max(glob.glob("/usr/lib/postgresql/*/bin/initdb")))
    account = {"user": "nobody"} if os.geteuid() == 0 else {}  # PostgreSQL does not run as root
    os.chmod(".", 0o711)
    os.mkdir("database")
    if account:
        shutil.chown("database", **account)
    with listen() as held:
        port = str(held.getsockname()[1])
    os.environ.update(PGHOST="127.0.0.1", PGPORT=port, PGUSER="postgres", PGDATABASE="postgres")
    subprocess.run([initdb, "--no-sync", "--auth=trust", "--username=postgres", "--encoding=UTF8", "--locale=C", "database"], capture_output=True, check=True, **account)
    settings = "--listen_addresses=127.0.0.1 --unix_socket_directories= --wal_level=logical --fsync=off --dynamic_shared_memory_type=mmap"
    nodes["database"] = subprocess.Popen([os.path.dirname(initdb) + "/postgres", "-D", "database", *settings.split()], stderr=subprocess.DEVNULL, **account)
    for _ in range(600):
        if subprocess.run(["psql", "-c", SCHEMA], capture_output=True).returncode == 0:
            break
        time.sleep(0.1)
    with open("orders.toml", "w") as file:
        file.write(CONFIG)
    must("postgres", "init", "orders.toml")
    nodes["connector"] = subprocess.Popen([state["binary"], "postgres", "run", "orders.toml"], stderr=subprocess.DEVNULL)
    must("token", "issue", "ana", "--read", "north/*", "--write", "*/_request", "--out", "ana.json")


def ana(*args, store="ana.db"):
    return must("device", "--profile", "ana.json", "--store", store, *args)


def settle(store="ana.db"):
    """Sends a store's requests, and brings it their rows and verdicts."""
    ana("sync", store=store)
    must("postgres", "check", "orders.toml")
    ana("sync", store=store)


def hours(store="ana.db"):
    return json.loads(ana("list", "north", "order", store=store))["fields"]["hours"]


def play(check):
    def and_stop():
        try:
            check()
        finally:
            if "database" in nodes:
                stop("database", signal.SIGQUIT)  # it then ends its children
    main(and_stop)
