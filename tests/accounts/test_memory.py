"""A node's budget of memory is one for all its accounts."""

# On each node, either account's tasks fit alone, and the two accounts' do not.
STUDY = """
    import os, time, tessel

    @tessel.task
    def member(number):
        def none_has_ended():
            time.sleep(0.05)
            return all(os.path.exists(f"/proc/{pid}") for pid in os.listdir(notes))

        open(f"{notes}/{os.getpid()}", "w").close()
        while len(os.listdir(notes)) < 16 and none_has_ended():
            pass  # All start while they are small,
        field = bytes([number]) * (130 * 2**20)
        while none_has_ended():
            pass  # and hold on to their memory until some worker has been ended.
        return field[-1]

    notes = tessel.untracked(NOTES)
    print(tessel.sync([member(number) for number in range(8)]))
"""


def test_tasks_of_two_accounts_that_outgrow_a_node_together_all_finish(root, ann, bob, folder):
    (notes := folder / "tmp/notes").mkdir()
    notes.chmod(0o777)
    script = STUDY.replace("NOTES", repr(str(notes)))
    with root.running("--nodes=2", "--slots=8", "--memory=1000MiB"):
        root.admit(ann), root.admit(bob)
        with ann.start_script(script) as anns, bob.start_script(script) as bobs:
            for run in anns, bobs:
                assert (run.wait(), run.stdout) == (0, f"{list(range(8))}\n"), str(run)
