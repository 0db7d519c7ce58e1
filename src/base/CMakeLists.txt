add_module(base LIBRARIES splitplan_proto spdlog::spdlog prometheus-cpp::core OpenSSL::Crypto ${XXHASH_LIBRARY})
