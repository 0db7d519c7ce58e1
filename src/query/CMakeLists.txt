add_module(query MODULES scheduler staging containment scan)
