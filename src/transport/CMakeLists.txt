add_module(transport MODULES catalog)
