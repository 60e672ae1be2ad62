"""The script's objects: which version each stands for, and which of them are one."""
