add_module(dispatch MODULES catalog)
