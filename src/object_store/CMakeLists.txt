add_module(object_store MODULES base LIBRARIES aws-cpp-sdk-s3 aws-cpp-sdk-core CURL::libcurl)
