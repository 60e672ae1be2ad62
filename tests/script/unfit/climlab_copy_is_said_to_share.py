import climlab

from tessel import sync, task


@task
def spin_up():
    model = climlab.EBM(num_lat=10)
    model.step_forward()
    return model


@task
def perturb(control, a):
    model = climlab.process_like(control)
    model.subprocess["LW"].A = a
    model.step_forward()
    return model.heat_transport.max()


control = spin_up()
results = sync([perturb(control, a) for a in (200, 205)])
print(results, sync(control).Ts.mean())
