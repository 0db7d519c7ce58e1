add_module(coordinator MODULES views)
