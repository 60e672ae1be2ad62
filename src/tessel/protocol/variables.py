"""Which environment variables make no difference to a result."""

import fnmatch
import hashlib
import os
import re
from collections.abc import Iterable, Mapping

from tessel.protocol.environment import NODES_OWN

#: docs/jobs.md has this list. Those that tasks take from their node are ignored too.
IGNORED = """
    _ SHLVL PWD OLDPWD SHELL PS[0-4] PROMPT_* HISTCONTROL HISTFILE* HISTIGNORE HISTSIZE
    HISTTIMEFORMAT MAIL MOTD_SHOWN EDITOR VISUAL PAGER LESS LESSOPEN LESSCLOSE LESS_TERMCAP_*
    LS_COLORS MANPATH INFOPATH BASH_* ZSH_* CONDA_SHLVL CONDA_PREFIX_* *_PROMPT *_PROMPT_MODIFIER
    TERM TERM_PROGRAM* TERM_SESSION_ID TERMCAP TERMINFO* TERMINAL_EMULATOR TERMINATOR_* COLORTERM
    COLORFGBG COLUMNS LINES DISPLAY WAYLAND_DISPLAY XAUTHORITY WINDOW WINDOWID WINDOWPATH STY TMUX*
    VSCODE_* GIT_ASKPASS BROWSER VTE_* GNOME_* KONSOLE_* KITTY_* ITERM_* LC_TERMINAL* WT_*
    WSL_INTEROP JPY_* PYTEST_CURRENT_TEST
    DBUS_* SESSION_MANAGER KRB5CCNAME GPG_* SELINUX_* SUDO_* REMOTEHOST INVOCATION_ID
    JOURNAL_STREAM SYSTEMD_*
    LOADEDMODULES _LMFILES_* _ModuleTable* __LMOD_* __MODULES_* *_modshare
    ENVIRONMENT SLURM*_JOB_ID SLURM_ARRAY_TASK_[CMS]* SLURM_SUBMIT_DIR SLURMD_* SRUN_* SBATCH_*
    SALLOC_* *HYDRA_BOOTSTRAP* HYDRA_LAUNCHER_EXTRA_ARGS PRTE_MCA_plm_* GPU_DEVICE_ORDINAL
    ZE_AFFINITY_MASK SLINGSHOT_* PALS_* PBS_O_WORKDIR PBS_ARRAY_ID NCPUS LSF_* LS_*
    LSB_JOBINDEX_* JOB_ID JOB_NAME JOB_SCRIPT NSLOTS NHOSTS NQUEUES QUEUE REQUEST REQNAME RESTARTED
    PE PE_HOSTFILE SGE_[!T]* _CONDOR_* SLURM_JOB_NAME PBS_JOBNAME LSB_JOBNAME
    PYTHONHASHSEED PYTHONUNBUFFERED PYTHONDONTWRITEBYTECODE PYTHONFAULTHANDLER
""".split()  # noqa: SIM905
MORE_IGNORED = "TESSEL_IGNORE_ENV"


def ignored_variables(environment: Mapping[bytes, bytes], named: Iterable[str]) -> re.Pattern[str]:
    """Those that are `named` in the user's files count, though they only describe a login."""
    more = _patterns(os.fsdecode(environment.get(MORE_IGNORED.encode(), b"")))
    words = "|".join(map(re.escape, named))
    usual = f"(?!(?:{words})\\Z)(?:{'|'.join(map(fnmatch.translate, IGNORED))})"
    return re.compile("|".join([NODES_OWN.pattern, usual, *map(fnmatch.translate, more)]))


def is_waived(name: str, environment: Mapping[str, str]) -> bool:
    """Whether the user has said that it makes no difference, even to a task that reads it."""
    patterns = _patterns(environment.get(MORE_IGNORED, ""))
    return any(fnmatch.fnmatchcase(name, pattern) for pattern in patterns)


def digest_of(name: str, environment: Mapping[str, str]) -> bytes:
    return hashlib.blake2b(ascii(environment.get(name)).encode(), digest_size=8).digest()


def _patterns(text: str) -> list[str]:
    return text.replace(",", " ").split()
