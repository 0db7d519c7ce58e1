add_module(planner MODULES bridge)
