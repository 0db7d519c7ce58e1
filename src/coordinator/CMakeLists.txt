add_module(coordinator MODULES planner storage)
