"""Faults for one of the check's own node processes: a wall clock that is off, and a disk whose syncs hang. Linux on x86-64."""
import os, struct, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.realpath(__file__)), "..", "lib-files"))
from harness import *


def skew(name, seconds):
    """Sets how far one process's wall clock is ahead, by redirecting its private copy of the vDSO. The program, its
    monotonic clock and the machine's clock stay as they are."""
    pid = running[name].pid
    low, high = next([int(x, 16) for x in l.split()[0].split("-")] for l in open("/proc/%d/maps" % pid) if "[vdso]" in l)
    os.kill(pid, signal.SIGSTOP)
    try:
        until(lambda: all(") T" in open("/proc/%d/task/%s/stat" % (pid, t)).read() for t in os.listdir("/proc/%d/task" % pid)), 5, 0.002)
        with open("/proc/%d/mem" % pid, "r+b", 0) as mem:
            mem.seek(low)
            image = mem.read(high - low)
            with open("vdso.so", "wb") as copy:
                copy.write(image)
            symbols = subprocess.run(["nm", "-D", "vdso.so"], capture_output=True, text=True).stdout.splitlines()
            entry = next(int(l.split()[0], 16) for l in symbols if l.split()[-1].split("@")[0] == "__vdso_clock_gettime")
            stub = len(image) - 32  # clock_gettime(); if the clock is CLOCK_REALTIME, add the seconds
            mem.seek(low + stub)
            mem.write(b"\xb8\xe4\0\0\0\x0f\x05\x85\xff\x75\x07\x48\x81\x06" + struct.pack("<i", seconds) + b"\xc3")
            mem.seek(low + entry)
            mem.write(b"\xe9" + struct.pack("<i", stub - entry - 5))
    finally:
        os.kill(pid, signal.SIGCONT)


def hang_disk(name, delay="900s"):
    """Every fsync of that node takes so long from now on, until heal_disk."""
    spawn("disk-" + name, "strace", "-f", "-o", "/dev/null", "-p", str(running[name].pid), "-e", "trace=fsync,fdatasync", "-e", "inject=fsync,fdatasync:delay_enter=" + delay)
    until(lambda: "attached" in open("disk-%s.log" % name).read(), 10) or broken("strace cannot attach")
    running[name] = running.pop(name)  # so that the tracer is ended first


def heal_disk(name):
    stop("disk-" + name, signal.SIGKILL)


def attempt(*args, timeout=30):
    """Returns a command's status and output. The status is None if it had not ended in time."""
    try:
        done = run(*args, timeout=timeout)
        return done.returncode, (done.stdout + done.stderr).strip()
    except subprocess.TimeoutExpired as late:
        return None, ((late.stdout or b"") + (late.stderr or b"")).decode().strip()


def nodes():
    done = run("status", "--json")
    return {n["name"]: n for n in json.loads(done.stdout)["nodes"]} if done.stdout.startswith("{") else {}


def at(name):
    return "127.0.0.1:%d" % ports[name][0]
