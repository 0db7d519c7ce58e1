add_module(cli MODULES coordinator worker LIBRARIES CLI11::CLI11 nlohmann_json::nlohmann_json)
