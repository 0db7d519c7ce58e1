add_module(placement MODULES plan)
