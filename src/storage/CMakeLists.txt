add_module(storage MODULES catalog object_store)
