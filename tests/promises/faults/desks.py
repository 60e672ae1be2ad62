"""Sets up what a story needs, for as long as its turn lasts."""

import itertools
import shutil

from tests.promises.stories import Desk, Story, campaign_inputs
from tests.support.clusters import running_cluster

_numbers = itertools.count()


def new_root(turn):
    root = turn.testbed.folder / "stories" / f"story{next(_numbers):04}"
    root.mkdir(parents=True)
    turn.callback(shutil.rmtree, root, ignore_errors=True)
    return root


def embedded_desk(turn, script="campaign.py", args=()):
    return Desk(new_root(turn), script, args)


def shared_desk(turn, script="campaign.py", args=()):
    """On the cluster under load. Claim "disks" first, since no audit covers a story's job."""
    testbed = turn.testbed
    desk = Desk(new_root(turn), script, args, testbed.cluster, testbed.script_prefix)
    turn.callback(desk.discard_jobs)
    return desk


def any_desk(turn, script="campaign.py", args=()):
    if turn.random.random() < 0.5:
        return embedded_desk(turn, script, args)
    turn.claim("disks")
    return shared_desk(turn, script, args)


def private_desk(turn, script="campaign.py", args=(), **shape):
    """On a cluster of its own, with one head. Return the desk and the cluster."""
    root = new_root(turn)
    folder = root.with_name(f"{root.name}.cluster")
    turn.callback(shutil.rmtree, folder, ignore_errors=True)
    cluster = turn.enter_context(running_cluster(folder, **shape))
    return Desk(root, script, args, folder), cluster


def tell(turn, desk, experiment="work"):
    """Begin a story in a new folder, which has the campaign's inputs."""
    inputs = campaign_inputs(experiment)
    return turn.enter_context(Story(desk, turn.load.history, turn.name, experiment, inputs))
