# A weak reference that went during a write crashed the script

**Found by** a model-run tester (`written_frames_crash_script`, `dropped_weak_reference_crashes_script`).

**How it showed.** Plain pandas code died of a segmentation fault. It was a use after free, so it could have changed values too.

**Cause.** A trap's class had no offset for weak references. One that went while its object was trapped therefore stayed in that
object's list.

**Fix.** The trap gets its real class's offset.

**Cost.** None is known.

**Test.** `dropped-weak-reference-crashes-script` in `tests/script/cases/pointers.txt`.
