"""usage: ration.py CORES COMMAND...
Gives a program of one thread that share of a core. It goes by the time used, so that busy cores take nothing from the share."""
import pathlib, signal, subprocess, sys, time

cores, began, child = float(sys.argv[1]), time.monotonic_ns(), subprocess.Popen(sys.argv[2:])
while child.poll() is None:
    used = int(pathlib.Path(f"/proc/{child.pid}/schedstat").read_text().split()[0])
    child.send_signal(signal.SIGSTOP if used > (time.monotonic_ns() - began) * cores else signal.SIGCONT)
    time.sleep(0.002)
