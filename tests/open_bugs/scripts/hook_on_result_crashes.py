#: Hangs, crashes, stopped jobs and slowness
#: The script crashes in `backward()` while a task writes a hook's handle. Call `barrier()` first.
#: Varies: it reads freed memory.
#: Shows: exit status -11
# needs torch
"""A task removes a hook of a result's `grad_fn`. Then `backward()` ends the script with a segmentation fault.

It passes with `tessel.barrier()` after `unhook(handle)`.
"""

import torch

import tessel


@tessel.task
def misfit(weights: torch.Tensor) -> torch.Tensor:
    return (weights * weights).sum()


@tessel.task
def unhook(handle: tessel.ReadWrite[object]) -> None:
    handle.remove()


weights = torch.tensor([1.0, 2.0], requires_grad=True)
loss = tessel.sync(misfit(weights))
handle = loss.grad_fn.register_prehook(lambda gradients: (2 * gradients[0],))
unhook(handle)
loss.backward()
print(weights.grad)
