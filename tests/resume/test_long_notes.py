from tests.support.scripts import EMBEDDED, SCRIPT, write_files

# A job's notes on its files get this long with about a million outputs.
SOURCE = """
    import tessel
    from tessel.script import engine
    from tessel.protocol.framing import MAX_FRAME_BYTES

    link, note = engine.current._link, b"0123456" * (MAX_FRAME_BYTES // 7 + 1)
    if "long" not in link.ready().notes:
        link.note("long", note)
        raise RuntimeError("a slip")
    print(link.ready().notes["long"] == note)
"""
SMALL_FRAMES = "import tessel.protocol.framing as framing; framing.MAX_FRAME_BYTES = 9 * 2**20"


def test_a_job_whose_notes_outgrow_a_frame_resumes(tmp_path):
    write_files(tmp_path, {SCRIPT: SOURCE, "site/sitecustomize.py": SMALL_FRAMES})
    env = {"PYTHONPATH": str(tmp_path / "site")}
    assert "a slip" in EMBEDDED.run(tmp_path, env=env).stderr
    outcome = EMBEDDED.run(tmp_path, env=env)
    assert (outcome.status, outcome.stdout) == (0, "True\n"), str(outcome)
