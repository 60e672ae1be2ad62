"""Run-ahead in the simulator: scouts that guess well and badly, beside a script, under faults."""
