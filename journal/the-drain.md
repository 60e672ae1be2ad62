# The drain: a death in it, and the largest of thirty jobs
