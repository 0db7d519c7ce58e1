add_module(object_store MODULES base LIBRARIES aws-cpp-sdk-s3)
