add_module(pruning MODULES plan)
