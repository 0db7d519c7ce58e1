add_module(write MODULES query worker)
