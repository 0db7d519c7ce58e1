add_module(base LIBRARIES splitplan_proto spdlog::spdlog OpenSSL::Crypto ${XXHASH_LIBRARY})
