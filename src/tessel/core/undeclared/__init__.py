"""The master's part in files that tasks did not declare. The script judges; this carries it out.

order       what waits for the script to have checked a task
forwarding  which earlier tasks' writes a task is given
priming     what tasks find in their process, where the script has said
redo        taking back a task that read the wrong thing, with all that was built on it
reserve     what is kept so that no done task runs again for that. It is chosen by:
trust       which lines need nothing kept
doubts      which tasks may be taken back, and the inputs that they would need
replaced    old versions of paths that a task may have read
retiring    the script's messages
"""
