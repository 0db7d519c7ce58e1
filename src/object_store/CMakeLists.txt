add_module(object_store MODULES base LIBRARIES aws-cpp-sdk-s3 aws-cpp-sdk-core CURL::libcurl)

# The extension links other objects of this library, and must not load the AWS SDK.
set_target_properties(splitplan_object_store PROPERTIES UNITY_BUILD OFF)
