# A library's import saw all of a node's GPUs

**Found by** a model-run tester (`imported_runtime_puts_all_calls_on_one_gpu`).

**How it showed.** All of a node's `gpus=1` calls used its first device, if a library looked for devices as it was imported.

**Cause.** Workers are forked from a template that has made the job's imports, with all of the node's devices.

**Fix.** A worker for a call with `gpus` starts Python anew, and makes the imports with its own devices. So it also inherits no
started runtime, which CUDA does not allow.

**Cost.** Each such worker pays for the job's imports. The function of a call with `nodes` is still forked, and its imports see
its node's devices.

**Test.** `test_an_import_sees_only_its_calls_gpus` in `tests/sites/test_resources.py`.
