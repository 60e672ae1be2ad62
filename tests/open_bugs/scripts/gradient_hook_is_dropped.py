#: Wrong answers
#: A tensor's gradient hooks do not reach a task. Register them in the task.
#: Shows: another stdout: exit status 0
# needs torch
"""A tensor travels without its hooks. So a task trains with unclipped gradients, and the weights are -39, not 0.9.

It passes if the task clips `model.weight.grad` itself.
"""

import torch

import tessel


@tessel.task
def train(model: tessel.ReadWrite[torch.nn.Module]) -> None:
    optimizer = torch.optim.SGD(model.parameters(), lr=0.1)
    (100 * model(torch.ones(2)) ** 2).sum().backward()
    optimizer.step()


model = torch.nn.Linear(2, 1, bias=False)
torch.nn.init.ones_(model.weight)
model.weight.register_hook(lambda gradient: gradient.clamp(-1, 1))
train(model)
print(model.weight.tolist())
