"""Starting and stopping a cluster's members: here, over ssh or through Slurm."""
