# A resume ended with a bare ELOOP

- **Found by** a model-run tester's random scripts. It is **open**, has no entry, and its cause is not traced.
- **Showed** as `OSError: Too many levels of symbolic links`, with status 1. A task removed a folder, and the script raised. On the resume, three more tasks
  made the folder again, removed it, and put a link there that led into itself.
- **Not reproduced** outside that generator. Five scripts by hand were right. One of them was run on 0.4.0, and gave that error there.
