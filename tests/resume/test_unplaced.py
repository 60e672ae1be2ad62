"""A job of 0.2.0 may have no folder on record. A run never takes its results without saying so."""

import pytest

from tessel.protocol.job_names import Folder, Known, Wanted, choose


@pytest.mark.parametrize("is_named", [True, False])
@pytest.mark.parametrize("holds_script", [True, False])
def test_it_is_resumed_only_in_its_scripts_folder_and_with_a_notice(holds_script, is_named):
    notices = []
    wanted = Wanted("run", Folder(b"/here"), holds_script, is_named)
    name = choose(wanted, [Known("run", "run", None, False, 0.0)], notices.append)
    assert (name == "run") == holds_script
    assert ("another folder's" if holds_script else "--moved-from") in notices[0]
