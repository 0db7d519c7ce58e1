// Applies a file of settings to saved ones.
#pragma once

#include <google/protobuf/message.h>
#include <google/protobuf/struct.pb.h>

namespace splitplan {

/// Clears each field of `settings` for which the JSON object `changes` has a value. MergeFrom alone would keep a field
/// that changes to false or 0, and would append to a list.
inline void ClearChangedSettings(const google::protobuf::Struct& changes, google::protobuf::Message& settings) {
    const auto& values = changes.fields();
    const auto& descriptor = *settings.GetDescriptor();
    const auto& reflection = *settings.GetReflection();
    for (int index = 0; index < descriptor.field_count(); ++index) {
        const auto* field = descriptor.field(index);
        const auto change = values.find(values.contains(field->name()) ? field->name() : field->json_name());
        if (change == values.end()) {
            continue;
        }
        if (!change->second.has_struct_value() || field->is_repeated()) {
            reflection.ClearField(&settings, field);
        } else if (reflection.HasField(settings, field)) {
            ClearChangedSettings(change->second.struct_value(), *reflection.MutableMessage(&settings, field));
        }
    }
}

}  // namespace splitplan
