# What a task leaves behind, besides its outputs

Line by line, a task's `os.chdir`, `plt.plot` or `np.set_printoptions` outlasts it. Many correct scripts
leave such things and never depend on them, so the change alone cannot be the error.

| State | Choice | What lost |
| --- | --- | --- |
| Variables, the directory, pyplot's figures | Each process tells what it changes and uses, and the script compares in program order. | Refusing the change itself: tasks that each go to their own folder are correct. |
| Libraries' settings | The call waits, and the script takes the setting on. Later calls wait only if they could change more. | Comparing uses: a library reads its settings unseen. |
| Hard links | The worker gives each file a second name, and so sees whether the task replaced it. The call waits, since any other name may be read next. | Comparing inode numbers: a file system reuses one at once. Always writing in place: it overwrote backups. |
| Modification times | An output carries each file's rank among the tasks that wrote the tree, and any time that a task set. | Real times, or always ranking one task's files: both depend on the clock, and a task that runs again must give the same bytes. |

Only scripts whose functions name `chdir` or a setter pay for watching those.
`state-inside-libraries.md` extends this to any library.
