# What full runs of CI showed once runs could start again

| Commit | Test | Cause |
| --- | --- | --- |
| 8b9d6170 | Cases marked `unfit here`, at random | By reading, Tessel's own flag on the job's folder passed for an edit. |
| 8b9d6170 | `a-rewritten-folder-lacks-a-part` | The fault could be raised in two ways, and only one started again. |
| 8b9d6170 | `test_files_of_a_folder_that_was_being_published_do_not_come_back` | Its hook lacked a new parameter. |
| 8b9d6170 | `restart_doubles_background_program` | Some builds of Python lack `os.pidfd_open`. |
| Both | `shared_tuples_never_encode` | Its entry expected a timeout. Memory can run out first, which ends the run in several ways. |
| b506c63e | `test_a_change_that_the_library_would_miss_is_refused[compiled]` | Its script built a library in `site-packages`, which no undo reaches. The test now builds that first. |
| b506c63e | `test_held_errors_are_shown_if_there_is_no_second_go` | It read standard error as the script died, before the relay had written. It now waits for the text. |
| Both | `second_copy_finds_old_undo_log`, then `private_file_in_rewritten_folder` | They were mended, and still listed. |

`bugs/` has the product's other faults: `tee-logged-out-of-order`, `guard-kept-redirected-stream`, `relay-counted-as-a-program` and
`rows-doubled-after-a-look`.
