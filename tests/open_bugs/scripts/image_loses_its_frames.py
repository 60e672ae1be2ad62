#: Wrong answers
#: A Pillow image of several frames has only one in a task. Code that asks for the others raises `AttributeError`,
#: or takes its default. Pass the path.
#: Shows: 1 frames
"""It passes if the task opens the file."""

from PIL import Image

from tessel import task


@task
def count(image):
    return getattr(image, "n_frames", 1)


first, *others = (Image.new("L", (4, 4), shade) for shade in range(3))
first.save("stack.tif", save_all=True, append_images=others)
print(count(Image.open("stack.tif")), "frames")
