# A crashed kernel's files

**Problem.** `import tessel` undoes a crashed kernel's changes unasked. They are saved and named, and return at shutdown if no cell met
them. `killed_kernels_edit_undone` shows the worst case, and is still open. These options were only reasoned about.

| Option | Why it was not taken |
| --- | --- |
| Keep the files of a kernel that called no task | A resume that is killed as it converts its inputs would convert them twice, with no error. |
| Refuse at the import | It breaks the documented resume of a notebook, also in batch jobs. |
| Prompt, if the front end allows input | A client that allows input and never answers, as `jupyter_client` does by default, would hang. |
