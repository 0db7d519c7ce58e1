// Builds a MergeSegmentsRequest whose inputs are in an object store.
#pragma once

#include "proto/compaction.pb.h"
#include "storage/segment_store.hpp"
#include "unit/ingest/ingest_fixture.hpp"

namespace splitplan {

class MergeFixture : public IngestFixture {
public:
    void AddRun(ObjectStore& object_store, const std::string& query) {
        WriteRows(query);
        for (auto& segment : segments) {
            segment.MergeFrom(StoreSegment(object_store, 1, ReadFile(segment.object_key())));
            segment.set_segment_id(request.segments_size() + 1);
            *request.add_segments() = segment;
        }
        *request.mutable_table() = table;
    }

    proto::MergeSegmentsRequest request;
};

}  // namespace splitplan
