# Two checks were wrong about the undo marker

**CI** failed `test_files_appear_whatever_the_script_is_doing_and_stay_after_ctrl_c` once, at a load of 220: the folder held a `.tessel-undo-marker-*`.
It was gone when we looked. A run is observed until its process exits, so only its watcher can remove a marker that is no longer needed, and the test listed the
folder before that. By reading, the marker was placed because a file had reached the disk before the script renamed it. The test now waits for the watcher, and asserts the same.

**The closing promise check**, run by a model, flagged `nothing_lost` on seed 15104: "a run in another folder took" the marker. The record shows it gone before that
run began. The first run had ended by its own error, which removes the marker, as the manual says. The judge now leaves the marker out in that case alone.
