# A read through a kept address missed a task's write

- **Found by:** a model-run test of values in memory
- **Showed as:** `p = state.ctypes.data`, then a task, then the old value through `p`.
- **Cause:** No trap sees a pointer.
- **Fix:** The script's code notes an array whose `ctypes` or `__array_interface__` it assigns, returns or appends. A
  line that writes such an array waits for its calls.
- **Test:** The cases `script-keeps-*` in `tests/script/cases/written.txt`.
- **Cost:** That wait.
- **Left:** An address that only compiled code keeps. Waiting for every array that was ever passed to a routine would
  make serial each ensemble whose members the script initialises that way.
- **Also:** On Python 3.14, `array.resize` was refused before a script's first task. The gate now sees to it from the start.
