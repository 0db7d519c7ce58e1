add_module(rpc MODULES base LIBRARIES jwt-cpp::jwt-cpp nlohmann_json::nlohmann_json)
