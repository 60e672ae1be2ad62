#: Lost data
#: If an interrupted cell's calls run on, and it has changed or read back files after one, or had a binary file open, a restart
#: before they end counts as a kill. The next kernel then undoes the finished cells' files too, and says how to have them back.
#: Shows: FAULT: the finished cell's file is gone
. "$(dirname "$0")/notebook.bash"
notebook <<'P'
k = Kernel()
k.must("import time, tessel; from pathlib import Path")
k.must("Path('result').write_text(str(tessel.task(abs)(-1)))")
k.run("tessel.task(lambda: time.sleep(600))(); Path('done').touch(); raise KeyboardInterrupt")
k.shut_down()
k = Kernel(); k.must("import tessel"); is_there = os.path.exists("result"); k.kill()
verdict(is_there, "the finished cell's file is " + ("there" if is_there else "gone"))
P
