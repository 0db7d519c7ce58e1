add_module(catalog MODULES rpc)
