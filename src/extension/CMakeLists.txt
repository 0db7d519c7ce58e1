add_module(extension MODULES planner)
