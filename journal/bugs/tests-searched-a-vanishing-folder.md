# Tests searched a folder that was being removed

**Found by** a model-run tester, whose run of the promise check reported two violations that were the harness's own.

**Showed as** a `FileNotFoundError` in `corrupt_node`, which left the node down. CI uses that fault too.

**Cause.** A killed node's children remove their folders while the fault searches its disk. On Python 3.11, `Path.glob` raises if a folder goes between being
found and being listed. Other tests search in the same way, and some wait for just such a removal.

**Fix.** The fault uses `os.walk`, and harms the same files for a given seed. Under pytest on 3.11, `glob` takes such a folder for empty, as later Pythons do.
That also holds for product code that a test calls in its own process, but not for commands. Changing each search was rejected, as the next test would bring it back.

**Test.** None is kept. With a listing that removes its folder first, `rglob` raised before the change, and passes over the folder after it.
