#: Wrong answers
#: A kernel is killed, and the same cells run again. Its files with names by chance return beside the new ones, though nothing was edited,
#: unless those names differ only by a UUID or the time of their making. Remove them, or list their folder in a cell.
#: Shows: FAULT: 2 parts
. "$(dirname "$0")/notebook.bash"
notebook <<'P'
def study():
    k = Kernel(); k.must("import os, tessel; os.makedirs('set', exist_ok=True)" + "; os.listdir('set')" * CONTROL)
    k.must("open(f'set/{os.getpid()}', 'w').close()")
    return k
study().kill()
(k := study()).manager.request_shutdown()  # With no kill, which could come before the files return.
while k.manager.is_alive():
    time.sleep(0.05)
verdict(len(parts := os.listdir("set")) == 1, f"{len(parts)} parts")
P
